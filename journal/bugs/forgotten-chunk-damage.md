# `status` forgot a lost chunk after restarts

**Found by** an independent tester (a model).

**Symptom.** One block was damaged on all replicas. After a rolling restart `status` said `healthy`, and reading the file failed.

**Cause.** Damage was recorded only in memory, and a start checks only that files exist. A repairable file was forgotten likewise.

**Fix.** A replica that finds damage creates the empty file `TERM-COUNTER.damaged`, which a start treats as a new detection. Replacing or
removing the chunk removes it. Renaming the chunk was rejected, because its intact blocks must stay readable, also for earlier releases.
A disk that cannot create the marker still forgets the damage until the next read or scrub.

**Test.** `LostChunkCommandTest.StatusReportsItAfterARestartUntilItsFileIsTruncated`.

**Cost.** Not measured: one `stat` for each chunk that is written or removed.
