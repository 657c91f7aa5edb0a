# A rolled-back data disk voted as if it were intact

**Found by** a reviewer (a model), in the manual.

**Symptom.** Servers 1 and 2 acknowledge a change while server 3 is down. The volume of server 2 returns to a block-level snapshot, and server 1 is down when 2 and 3 start. They elect a leader, and the change is lost without an error.

**Cause.** Each local sign of a restore was a file of the data directory, so a snapshot of its volume took them all back together.

**Fix.** The server writes its epoch, boot and durable log position to `server.version`, beside its config, before it acknowledges that position. At a start it compares the file as it would the report of a peer.

**Cost.** One `pwrite` of 56 bytes per sync of the log, which is not synced itself. Not measured. A stall of the config's file system can now delay commits.

**What remains.** The file is no evidence if it is rolled back too, as in the snapshot of a whole machine ([proof](../recovery-limits.md#a-rollback-of-a-whole-machine)). After a power loss it can be up to the kernel's write-back delay behind.

**Test.** `BlockLevelRollbackTest.ServerThatNoRunningPeerHasSeenLosesNothing`.
