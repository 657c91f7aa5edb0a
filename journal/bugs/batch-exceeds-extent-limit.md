# A commit with too many extents lost a file's buffered writes

**Symptom.** With no fault, `fsync` gave `EINVAL`, and the file lacked its buffered writes. It took a header of 33 to 128 KiB and about 255 scattered small writes in one batch.
An independent tester (a model) found it.

**Cause.** The batch counted one extent per range, but an inline range takes one per 32 KiB. The server refused the commit, which had more than 256.

**Fix.** `WriteBlock::count_extents` counts what the commit will have. It costs nothing.

**Test.** `BatchCountsEachExtentOfAnInlineRange`.
