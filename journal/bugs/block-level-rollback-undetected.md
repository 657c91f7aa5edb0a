# A rolled-back data disk voted as if it were intact

**Found by** a reviewer (a model), in the manual.

**Symptom.** Servers 1 and 2 acknowledge a change while server 3 is down. The volume of server 2 returns to a block-level snapshot, and server 1 is down when 2 and 3 start. They elect a leader, and the change is lost without an error.

**Cause.** Each local sign of a restore was a file of the data directory, so a snapshot of its volume took them all back together.

**Fix.** The server writes its epoch, boot and durable log position to `server.version`, beside its config, before it acknowledges that position. At a start it compares the file as it would the report of a peer.

At first the file was not synced, and an independent tester (a model) hid a rollback with a power loss. It is now synced if it is on another file system than the data directory.

**Cost.** One `pwrite` of 56 bytes per sync of the log. If the config is on another file system, each sync of the log is also followed by one there, so a commit waits for both in turn, and for any stall of that disk. Not measured.

**What remains.** The file is no evidence if it is rolled back too, as in the snapshot of a whole machine ([proof](../recovery-limits.md#a-rollback-of-a-whole-machine)). It is also none while it cannot be written.

**Test.** `BlockLevelRollbackTest.ServerThatNoRunningPeerHasSeenLosesNothing`.
