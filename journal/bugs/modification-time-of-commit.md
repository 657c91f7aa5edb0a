# A buffered write has the modification time of its commit

Found by an independent tester (a model). It is [a limit](../limit-timestamps.md#buffered-bytes).

**Symptom.** A job wrote its output and kept it open. Its input was rewritten 0.5 s later, and `make` took the output for current.

**Cause.** The output was committed after the input.

**Why the time of the `write` is no fix.** Until the commit, other clients read the old content. If the file is an input, an output
that they make from that content in the meantime would be the newer file, and `make` would accept it. So an input needs a time
at or after the commit, and an output one at or before the `write`. No one time is both, unless writes are synchronous or
every read waits for other clients' buffers. The commit time only lengthens a window that `make` has on any file system: a change
of an input while its job runs.

**Tests.** `KnownIssueWriteTimeTest`, and `BufferedInputIsNewerThanAnOutputOfItsOldContent` for the opposite case.
