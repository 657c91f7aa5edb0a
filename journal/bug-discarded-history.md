# What a forced recovery or an unmarked rollback leaves behind

These limits were recorded in [disk-recovery.md](disk-recovery.md) and [rollback-identifiers.md](rollback-identifiers.md).

| Limit | State | Test |
| --- | --- | --- |
| Lost servers that return serve the discarded history | Fixed if any server with the new map reaches them within 1.5 s of their start ([bug-rollback-with-old-map.md](bug-rollback-with-old-map.md)) | `LostServersNeverServeWhileAnyOtherServerRuns`, `LostServersServeWhileNoOtherServerIsReachable` |
| A restored copy has applied discarded entries | The recovery's later term contradicts them, and the replica is rebuilt. Only the test was missing | `CopyOfADiscardedHistoryIsRebuilt` |
| A half-applied operation has no repair | Open, not attempted | `RenameBetweenPartitionsStaysHalfApplied` |
| A server id repeats | Fixed if a restored server keeps its `server.backup` | `RestoredClusterKeepsLaterRevocationsAndServerIds`, `ServerIdRepeatsIfEveryRecordOfItIsRestored` |
| Object and chunk ids repeat after an unmarked rollback with wrong clocks or restored memory | Open. Any running server can now report a rollback, so fewer go unnoticed | None: it needs restored memory, or chance |

## Why the rest cannot be fixed

**Lost servers that reach nobody.** Take two runs. In one, servers 1 and 2 restart while server 3 has crashed. In the other, server 3 was
recovered by force before it crashed. Servers 1 and 2 have the same disks and receive the same messages in both. They must serve in the first
run, because a minority may fail, so they serve in the second.

**Repeated ids.** An id is a function of the disks, memory, clocks and requests. If a rollback restores all of them, the function gives the same
id again, and no input tells the server to refuse. Fresh randomness would make that improbable only with wider ids: an object id has 48 bits
within its partition, and is also the inode number. A server id is a small number that operators type.

**Half-applied operations.** The lost half is on no disk, so nothing shows whether the rename is to be completed or undone. A repair could
still choose one and make the tree consistent. That needs new commands in the partitions, and `fsck` only reports.
