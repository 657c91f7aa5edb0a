# Moves made the intact blocks of a lost chunk unreadable

**Found by** a review of the code (a model).

**Symptom.** One of a chunk's 16 blocks was damaged on every replica. After its three servers were replaced, reads of the other 15
failed too. The removed servers still had the files.

**Cause.** A new replica fetched only whole chunks, and a lost chunk does not delay a move.

**Fix.** Before it records a chunk as lost, a replica without a file reads each block, and writes a file in which the missing ones fail
their checksums. The damage marker is durable first, so the file never counts as a complete copy. No format or message changes. A
server of an earlier release copies nothing, and after a downgrade it notices the damage only at a read or a scrub.

**Tests.** `LostChunkCommandTest.IntactBlocksStayReadableAfterAllReplicasMove`, and `ChunkFileTest.PartialFile*`.

**Cost.** Not measured: up to 128 sequential reads outside the rate limit, per lost chunk and new replica. One read if no replica has a file.
