# What a forced recovery or an unmarked rollback leaves behind

[histories.md](../histories.md) and [recovery-limits.md](../recovery-limits.md) continue this file. These limits were recorded in [disk-recovery.md](../disk-recovery.md) and [rollback-identifiers.md](../rollback-identifiers.md).

| Limit | State | Test |
| --- | --- | --- |
| Lost servers that return serve the discarded history | Fixed if any server with the new map reaches them within 1.5 s of their start ([rollback-with-old-map.md](rollback-with-old-map.md)) | `LostServersNeverServeWhileAnyOtherServerRuns`, `LostServersServeWhileNoOtherServerIsReachable` |
| A restored copy has applied discarded entries | The recovery's later term contradicts them, and the replica is rebuilt. Only the test was missing | `CopyOfADiscardedHistoryIsRebuilt` |
| A half-applied operation has no repair | Fixed ([half-applied-operations.md](half-applied-operations.md)) | `TreeRepairTest` |
| A client of the new history returns to those lost servers | Fixed from feature version 4, once the client has fetched the new map. It ignores servers whose map predates the recovery | `ClientThatKnowsTheRecoveryIgnoresThem` |
| A restore revives a revoked key | Only if no restored server keeps its `server.backup` | `KeyWorksAgainIfEveryRecordOfItIsRestored` |
| A server id repeats | Fixed if a restored server keeps its `server.backup` | `RestoredClusterKeepsLaterRevocationsAndServerIds`, `ServerIdRepeatsIfEveryRecordOfItIsRestored` |
| Object and chunk ids repeat after an unmarked rollback with wrong clocks or restored memory | Open. Any running server can now report a rollback, so fewer go unnoticed | `SerialRepeatsIfTheMemoryAndEveryClockAreRestored` |

## Why the rest cannot be fixed

**Lost servers that reach nobody.** Take two runs. In one, servers 1 and 2 restart while server 3 has crashed. In the other, server 3 was
recovered by force before it crashed. Servers 1 and 2 have the same disks and receive the same messages in both. They must serve in the first
run, because a minority may fail, so they serve in the second. A client that starts then has the same inputs in both runs too. The
recovery can revoke keys or record anything else, but only on server 3. Waiting for every server after a restart would close the case, and
would leave a cluster unavailable whenever one machine does not return from a power loss.

**Repeated ids.** An id is a function of the disks, memory, clocks and requests. If a rollback restores all of them, the function gives the same
id again, and no input tells the server to refuse. Fresh randomness would make that improbable only with wider ids: an object id has 48 bits
within its partition, and is also the inode number. A server id is a small number that operators type.

Randomness within the present ids does not suffice. Without a rollback, an id must never repeat, so serials can only rise, and a random
choice among S serials consumes about S of them. Two histories that continue from one state then take random steps over the same range, and
each lost id is issued again with a probability near 1/S. The 48 bits allow 128 serials per millisecond, which is S = 13 at 10,000 creates a
second. Even S = 65,536 would leave a partition 4 billion ids, and repeat one of 10,000 lost ids in one rollback of seven. This is arithmetic;
nothing was built.

No other distribution closes it. Two continuations with the same inputs are independent, so if each issues n ids, id i with probability
p(i), they share the sum of p(i)^2 on average, which is at least n^2 / 2^48. Only uniformly random ids reach that bound, and those repeat
without any rollback: about 18 times in a partition's first 100 million creates, unless it stores every id that it has ever issued.

**Revoked keys and server ids.** If every disk and every `server.backup` is restored, the state equals that of a cluster in which the
revocation or the addition never happened. That cluster must accept the key.
