# A snapshot that did not fit gave `ENOSPC` for good

**Found by** an independent tester (a model), with disks of 800, 800 and 200 MiB.

**Symptom.** The snapshot took the receiver's whole ballast. Every create then failed, also after all files were deleted.

**Cause.** The receiver checked no space. The write of its table waited for space while it kept what it had taken, and the leader's reader kept the deleted data.

**Fix.** Each chunk states the size of the snapshot. The receiver defers it until the store can write that size plus a margin for a later compaction, and abandons it if
something else takes the margin. A sender of 34beb6b2
states no size, and gets no check.

The check may use the space that is kept for compactions. Otherwise a full disk could never take the small snapshot that replaces its large, outdated state.

The first version broke `LargeStoreFullDiskTest.RecoveryDeletesTheQuarantinedStoreIfItNeedsTheSpace` twice. Only a full disk released the quarantined store, so now a deferred snapshot does too.
And a margin for tables of 32 MiB refused a snapshot that had fit before, so its tables now have 8 MiB, like the store's others.

An independent tester (a model) then found two more faults. The size was that before compression, so a server could not refill an identical disk with compressible data. After a deferral the sender
now states RocksDB's estimate if that is lower. And four snapshots each passed the check, filled the disk together and started again, so the check now includes the running ones.

**Tests.** `MoveTest.SnapshotWaitsUntilItFitsAndEndsIfItsSpaceIsTaken`, `SnapshotsThatDoNotFitTogetherRunInTurn` and `LargeStoreFullDiskTest.SnapshotThatFitsOnlyCompressedRefillsAnEmptyDisk`.
