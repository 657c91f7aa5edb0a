# `server.version` did not show a recovering disk that had acknowledged entries

**Found by** an independent tester (a model), from the code.

**Symptom.** A server starts on an empty disk. One of its replicas catches up and acknowledges entries, while another waits for a stopped peer. The first disk is then put back.
The server takes it as current, unless a leader that it has answered meanwhile is reachable. It could then vote without those entries.

**Cause.** The record was written only once every replica had recovered.

**Fix.** Each shard writes it before its first message that is not part of a comparison of logs. Peers [record the version](intact-disk-condemned.md) from that message on too,
so an empty mount point that has only compared logs still leaves the real disk intact.

**Test.** `BlockLevelRollbackTest.DiskIsOldOnceItsReplacementHasAcknowledged`.

**Cost.** Once per recovery, each shard blocks for a write of the file, and for two syncs if it is on another file system. Not measured.
