# An exiting job overwrote its rerun's second output

Found by an independent tester (a model).

**Symptom.** A job with two outputs exited in an outage. Its rerun truncated, wrote and published both. The second then got the old bytes.

**Cause.** [The condition](bug-exiting-writer-overwrites-rerun.md) was set in `FLUSH`, and the first one blocks those of the other descriptors.

**Fix.** `FLUSH` sets no condition. Each descriptor checks its writers in `/proc` while its writes are overdue. If one is exiting, or none is
running, a truncation discards them. If they exit with a failure, any change does, so the rerun need not truncate.

The first version set the condition for running writers too. That lost their writes after an earlier truncation that the mount had not seen.

**Open.** A process that exits with status 0 can overwrite a rerun that does not truncate (`KnownIssueBlockedExitTest`). The kernel drops
a SIGKILL for an exiting process, so it looks like one that has finished its part of a shared file, whose writes must be stored.

**Test.** `SecondOutputOfAFailedProcessDoesNotOverwriteARerunInPlace`, `BlockedCloseOfARunningProcessKeepsWritesAfterAnUnseenTruncation`.

**Cost.** Not measured: a timer per written descriptor, which ends a partial block once a second. A process that fails in an outage loses
its unclosed writes to a file that another client changes.
