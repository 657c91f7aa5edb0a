# A file with no unstored write could not be renamed

Found by reading the code, and reproduced in the simulator.

**Symptom.** After connection resets, another client's rename of a flushed file failed with `kWritesPending`.

**Cause.** The query that validated a write's report ended after that write's commit, during a write-back. The client then took its record
for removed, and sent no report after the write-back.

**Fix.** The last write-back is also followed by a report if a write counts as unreported.

**Test.** `ValidationDuringAWriteBackLeavesNoPendingWriter`.

**Cost.** One more mutation in that race.
