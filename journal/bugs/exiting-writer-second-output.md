# An exiting job overwrote its rerun's second output

Found by an independent tester (a model).

**Symptom.** A job with two outputs exited in an outage. Its rerun truncated, wrote and published both. The second then got the old bytes.

**Cause.** [The condition](exiting-writer-overwrites-rerun.md) was set in `FLUSH`, and the first one blocks those of the other descriptors.

**Fix.** Each descriptor sets the condition once its writes are overdue. If `/proc` shows that its writers exit with a failure, any change
discards them, so the rerun need not truncate.

One version exempted running writers, which had lost writes after an earlier truncation. Another tester's job was then blocked in `close`,
and overwrote its rerun. The client now [orders the write and the truncation](wrong-clock-admits-abandoned-write.md) instead.

**Open.** A process that exits with status 0 can overwrite a rerun that does not truncate (`KnownIssueBlockedExitTest`). The kernel drops
a SIGKILL for an exiting process, so it looks like one that has finished its part of a shared file, whose writes must be stored.

**Test.** `SecondOutputOfAFailedProcessDoesNotOverwriteARerunInPlace`, `BlockedCloseOfARunningProcessKeepsWritesAfterAnUnseenTruncation`,
`BlockedCloseDoesNotOverwriteATruncatingRerun`, `OverdueWritesToAnOpenFileDoNotOverwriteATruncatingRerun`.

Commit 35a073d gave the test of a running process a gap of 3 s between the truncation and the write. It has its original timing again,
and the variant with the gap is `BlockedCloseKeepsTheWritesOfAnExitedThreadAfterAnUnseenTruncation`.

**Cost.** Not measured: a timer per written descriptor, which ends a partial block once a second. A process that fails in an outage loses
its unclosed writes to a file that another client changes. A running writer without `O_APPEND` gets `EIO` if its file is truncated in an outage.
