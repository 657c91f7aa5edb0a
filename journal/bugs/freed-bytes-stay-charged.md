# Removed and truncated bytes gave `EDQUOT`

Found by an independent tester (a model).

**Symptom.** A write into an empty project failed for 9 minutes after the removal of a file with buffered bytes, and for 0.3 s after the truncation of one with over 256 extents.

**Cause.** The mount stored its buffer after the `unlink`, and that write charged the orphan again. A truncation erases 256 extents at once, and the others later.

**Fix.** From feature version 6 on, the release of an orphan's last fence ends its charge. A write or a creation with content that would exceed a quota first erases the dead extents of its partition's files with the same project or owner, one batch per attempt.

**What remains.** Only the first 64 objects of the queue are examined, and a move does not examine them, because its check may change no state. The leader starts to erase them within a second. Other partitions learn of freed space with the next report.

**Tests.** `WrittenOrphanStopsCountingWithItsLastFence`, `TruncationQuotaTest`, `KnownIssueTruncationQuotaTest`.
