# The commits of two files waited for each other

Found by an independent tester (a model). A regression of [an earlier fix](read-of-buffered-bytes.md).

**Symptom.** A process wrote two files in turn and read bytes of each back. Its `close` took 2 s.

**Cause.** A commit waits for the files that were read back before its file's last write. While the first waited, a later write reversed
that order, so the second waited for the first until the timeout.

**Fix.** A commit skips an input that is already waiting for it.

**Test.** `CommitsOfTwoFilesThatWereReadBackDoNotWaitForEachOther`.

**Cost.** None.
