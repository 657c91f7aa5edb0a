# A move filled its target, and restarted without end

**Found by** an independent tester (a model), as a regression of [the check of a target's space](full-repair-target.md).

**Symptom.** A partition of 120 MiB moved to a server with 160 MiB free. That server became full, the move was canceled, the space returned and
the move started again. 35% of all creates failed.

**Cause.** The planner counted the partition once, but the target also keeps space for its compaction.

**Fix.** A partition needs its size, plus twice that size up to 2 GiB: for the reserve, and for the output of a running compaction.

**Test.** `FullTargetTest.NoPartitionMovesToAServerWithoutSpaceForItsCompaction`.

**Cost.** A repair or a removal waits unless some server has that much space.
