# The other blocks of a lost chunk were not repaired

**Found by** an independent tester (a model).

**Symptom.** Once one block of a chunk was damaged on all replicas, later damage to its other blocks accumulated until they were lost
too. A returning server's copy was ignored if any of its blocks was damaged, although it had the block that the group lacked.

**Cause.** A replica that had a file replaced it only by a whole chunk, and a returning server sent only whole chunks.

**Fix.** Both paths merge blocks into the local file, on the thread that writes it, so a merge never replaces an intact block. Each retry of a
lost chunk verifies the local file again. Only a complete result can be compared with the logged checksum, so the blocks of a removed server
are accepted only if they complete the chunk. Otherwise they stay on its disk.

**Tests.** `ChunkRepairTest.BlockOfALostChunkSurvivesDamageOnEachReplicaInTurn`, `PartialCopyTest`, `LostChunkCommandTest.RecoverableBlockIsRepaired`.

**Cost.** Not measured: one more read of a file per retry of a lost chunk, and a partial copy every 10 minutes while the chunk remains lost.
