# A drain counted on a server with a full disk

Found by an independent tester (a model).

**Symptom.** With one of three disks full, `drain` allowed another server to stop. Writes of file data then blocked.

**Cause.** The drain checked the majority of each log, but a chunk also needs space on a majority.

**Fix.** It is refused if it would take that majority from a chunk group. The full server itself can be drained, and so can any
member of a group that already takes no chunks, so that disks can be enlarged.

**Test.** `RefusesOnlyIfChunkWritesWouldLoseTheirMajority`.

**Cost.** The peers of a full server cannot be drained until it has space.
