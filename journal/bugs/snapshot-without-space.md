# A snapshot that did not fit gave `ENOSPC` for good

**Found by** an independent tester (a model), with disks of 800, 800 and 200 MiB.

**Symptom.** The snapshot took the receiver's whole ballast. Every create then failed, also after all files were deleted.

**Cause.** The receiver checked no space. The write of its table waited for space while it kept what it had taken, and the leader's reader kept the deleted data.

**Fix.** Each chunk states the size of the snapshot. The receiver defers it until the store can write that size plus a margin for a later compaction, and abandons it if
something else takes the margin. The size is that before compression, as in the planner of moves, so a snapshot of compressible data waits although it might fit. A sender of 34beb6b2
states no size, and gets no check.

The check may use the space that is kept for compactions. Otherwise a full disk could never take the small snapshot that replaces its large, outdated state.

The first version broke `LargeStoreFullDiskTest.RecoveryDeletesTheQuarantinedStoreIfItNeedsTheSpace` twice. Only a full disk released the quarantined store, so now a deferred snapshot does too.
And a margin for tables of 32 MiB refused a snapshot that had fit before, so its tables now have 8 MiB, like the store's others.

**Test.** `MoveTest.SnapshotWaitsUntilItFitsAndEndsIfItsSpaceIsTaken`.
