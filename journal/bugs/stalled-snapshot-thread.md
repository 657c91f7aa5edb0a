# A stalled snapshot thread kept a follower behind

**Found by** reading the code, and reproduced on simulated servers.

**Symptom.** One read of the leader's snapshot thread did not return. A follower that needed a snapshot stayed behind, and `status` named no stalled disk.

**Cause.** The disk monitor did not watch that thread, and a transfer does not time out during a read. Reads of the log were suspected too, but they run on a
monitored reader of the store.

**Fix.** The monitor watches it, but ignores the first minute of each operation, because a scrub opens the whole store in one.
That alone moved no leadership, because the follower that is behind leaves no majority of other in-sync voters. With this stall the leader therefore counts itself,
and first commits an empty entry to prove that its log works.

**Test.** `StalledSnapshotTest`.

**Cost.** A server whose scrub needs over a minute for one step gives up its leaderships until the step ends. Not measured.
