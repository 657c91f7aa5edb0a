# A drain counted on a server with a full disk

Found by an independent tester (a model).

**Symptom.** With one of three disks full, `drain` allowed another server to stop. Writes of file data then blocked.

**Cause.** The drain checked the majority of each log, but a chunk also needs space on a majority.

**Fix.** It is refused if it would take that majority from the last chunk groups that have one. The full server itself can be drained,
and so can any server of a cluster that already takes no chunks, so that disks can be enlarged.

The first version refused for any one group, although a client then writes to another. A second tester found that one full disk of
seven blocked four drains.

**Tests.** `RefusesOnlyIfChunkWritesWouldLoseTheirMajority`, `OneWritableChunkGroupAllowsTheDrain`.

**Cost.** In a small cluster, the peers of a full server cannot be drained until it has space.
