# A damaged store held the space that its replacement needed

**Found by** an independent tester (a model), from the code.

**Symptom.** On a disk with room for one store, a server with a damaged log never finished its recovery.

**Cause.** Nothing deleted `damaged-1`, because it may be the last copy of something.

**Fix.** A recovering server whose disk stays full for 3 s deletes it if it is redundant: every group has a leader, each of the server's
groups has an in-sync majority on other servers that are not recovering, no store has pending damage, and every forced recovery is final.
The others then have every committed entry. After a forced recovery the directory may hold the only copy of discarded entries. It therefore stays until the operator declares that recovery final with `configure --fragment-collection on`.

**Tests.** `LargeStoreFullDiskTest.RecoveryDeletesTheQuarantinedStoreIfItNeedsTheSpace`, `FullDiskTest.QuarantineIsKeptWithoutAMajorityOnOtherServers`.

**Cost.** One timer per server.

**Open.** In one run of `QuarantineBlocksARecoveryUntilAForcedRecoveryIsFinal`, the disk stayed full and the server did not recover after `damaged-1` was removed.
It was not traced whether the test left too little space or the server failed to resume. It did not recur in 27 runs on a loaded machine, and the test now fails in that case.
