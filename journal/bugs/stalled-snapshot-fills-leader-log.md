# A stalled snapshot receiver filled the leader's disk, and blocked its own replacement

**Found by** an independent tester (a model), with `fsfreeze` on one of three disks of 160 MiB.

**Symptom.** The leader's log took its whole disk, and `ENOSPC` outlasted the stall, because the leader could not append the record that compacts the log.
A `remove-server` of the stalled server made no progress, because no learner got a snapshot.

**Cause.** The stalled member accepted a snapshot, stored no chunk, and answered retransmissions, so its sender waited 300 s. For that time the transfer held one of the
leader's four slots, and extended the period in which the leader keeps its log, whatever the free space.

**Fix.** A transfer whose chunk is not stored within 10 s is *stalled*. It no longer extends that period, gives up its slot, and ends if the leader's disk is full.
A receiver that still writes an earlier chunk defers new transfers. On a full disk, even a transfer that progresses holds the log back only while the log is short and the reserve is unused.

Ending each stalled transfer was rejected: the first table waits for a sync of the whole store, so a slow disk might never get past it. Never holding the log on a full disk was
rejected too: a cluster that is full of chunks could then refill no replica of a busy partition.

**Cost.** A server can briefly send more than four snapshots, within the same bandwidth. While a leader uses its reserve, a snapshot of a busy partition is repeated until space returns.

**Tests.** `MoveTest.StalledSnapshotDoesNotHoldBackTheLog`, `SnapshotDoesNotHoldBackALogThatUsesTheReserve` and `StalledReceiverDoesNotKeepTheSlotFromAnother`.
