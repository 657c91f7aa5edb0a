# A data disk refused a chunk just after it had been freed

**Found by** the simulator (`projects` 65001595, on a development build). That seed no longer fails, so its own cause is unconfirmed.
With more frequent faults of data disks, 2 of 150 `library` seeds gave the same `kNoSpace`, each for one of these causes.

**Cause.** A write skipped each disk whose last measurement, up to 250 ms old, showed no space. One disk was freed, and the server's other disk filled 17 ms later.
The server refused the chunk although at no instant both were full.

**Fix.** Before a server refuses a new chunk, it measures each data disk again, and writes to the first that has space. A leader still repeats a real refusal for 250 ms without asking again.

**Cost.** Each refusal by a server takes one measurement per data disk, on that disk's thread.

**Test.** `ChunkWriteTest.DataDiskThatWasJustFreedTakesAChunk`.

## The second cause was in the simulator

Its workloads accept no `kNoSpace`, so its faults must leave each server a disk with space. They counted a disk whose stall had ended, but which the server had detached and not yet attached again.
The server then had only a full disk, for which `ENOSPC` is [promised](../../docs/disks.md#space). The faults now ask the server whether a disk is attached.

With both changes, 300 of the seeds with frequent disk faults pass.
