# Snapshots of the tree

## Problem

The trash undoes a removal, but not an overwrite, and a copy of a live tree can have a renamed file twice or not at all. Users need one consistent, read-only state of the whole tree.
Partitions have separate logs and no common clock, and a cluster without snapshots must not pay for the feature.

## Where a snapshot is stored

| Option | Assessment |
| --- | --- |
| **Preserve each cell before its first change, in the state machine** | Moves, refills and digests already handle cells. `PreservingStore` is below all tables, so no feature can bypass it |
| RocksDB checkpoints | Not built. A store mixes all groups of a server, and a new replica would lack them. Apache Ozone needed a separate follower bootstrap and defragmentation for this |
| One project or subtree, as in CephFS and HDFS | Not built. Projects span partitions and are retagged late. CephFS needs snapshot realms for renames, and HDFS restricts them. The price of the whole tree is that snapshots retain scratch files |
| Timestamp versions, as in DAOS and CockroachDB | Not built. They depend on clocks, and change every key |
| Disk images, as in FoundationDB | Not built. Users cannot browse them |

A prototype replayed five real logs through the store. An applied `publish` entry took 5.3 µs, 5.5 µs with the wrapper, and 6.6 µs with a snapshot, with warm caches on a noisy machine.

Orphans are freed minutes after their removal, which may be several cuts later.

| Rule for a freed orphan | Result |
| --- | --- |
| Preserve its cells like any other | 11.9 MB for one `bench publish` of the prototype, for files that no snapshot showed |
| Write a marker if no snapshot shows it | 0.46 MB. But a file that an older snapshot showed was charged to the newest, and deleting the older one freed nothing |
| **Also preserve it in the epoch of the last snapshot that shows it** | Deleting that snapshot frees it |

## The cut

| Option | Assessment |
| --- | --- |
| Drain all transactions, then cut | Not built. The stall includes up to three sequential commits: an estimated 130 ms on 60 servers |
| Hold, then cut | In the replayed logs, 120 of 168 cuts gave an inconsistent tree: a transaction was resolved on one side only |
| **Hold, cut, and apply late steps to the snapshot too** | None of the 168 did. The stall includes no sync |

A simulation with the latencies of [60 servers](sixty-servers.md) gave a median hold of 37 ms, and 95% of attempts within the timeout of 80 ms. That has not been measured on such a cluster.
Each partition gets its own request. A batch per server would save messages, but needs its own routing and retries.

A retried hold request must not start a second hold after the first has timed out, because the cut would take it for intact. So a leader holds once per snapshot id, and the cut names the term of the hold.

## Where features meet

| Feature | What the earlier code would have done | Rule |
| --- | --- | --- |
| Chunk fencing and collection | Deleted a chunk that only a snapshot references | A preserved chunk use is a reference |
| The purge of the trash at 90% | Emptied the trash and freed nothing | Off while a snapshot exists |
| Reads with a limited key | Refused a chunk whose live owner is gone | The owner query runs in the snapshot |
| The same, with that rule alone | Let a key name an old snapshot to read bytes that were written after the file had left its project | The file must also reference that chunk in the snapshot |
| A full disk | Admitted renames and changes of attributes, which now grow the store | They fail below half of the reserve. Removals and `snapshot delete` work |
| A forced recovery of the control group | Deleted a pending snapshot whose lost `ready` entry a user had seen | It becomes `unlisted`, and only a user deletes it |

## The mount

`.snapshots` has its own libfuse session, which gets the upcalls for a reserved range of node ids from one hook in the device reader. It uses neither `vfs` nor the client cache: nothing in a snapshot changes, so none of their
invalidation applies. The first design gave `ESTALE` after a takeover. A restore can take hours, so the saved state has the node table instead. Handles have no state of their own.

## Evidence

| Check | Result |
| --- | --- |
| `specs/snapshot_cut.pml` | No violation with two participants and one fault, or one and two. Each weakened variant fails |
| `specs/preserved_cells.py` | No violation in 333,167 states. All 8 weakened variants fail |
| `--workload snapshots`, 150 seeds | 4,370 snapshots, 11,912 walks and 4,947 late steps without a wrong snapshot. One seed failed otherwise: a client's own `rename` was refused as revoked after a power loss of all servers. Its cause was not found |
| The same with the last rule for orphans, 40 seeds | No violation |
| The black-box test with `--all-features`, three runs | 20 snapshots, 80 checks, no violation. Its check has not been run against a planted bug |
| 14 planted bugs | The simulator finds 12 within 24 seeds. It missed `hold-admits-proposals` and `recovery-ignores-intent-epochs` in as many. Unit tests that order the messages catch those two |

A check of one snapshot with `fsck` cannot tell a consistent tree from a state that never existed. So the simulator also runs clients with one mutation at a time, and each snapshot must equal one of their states between its request and its reply.

The models omit directory cycles, forced recovery and successive attempts.

## Cost

`bench publish --paths --clients 64` for 15 s, on three servers with one core each. The builds ran alternately, on 32 cores with a load of 100 to 190 from other work. The snapshots were created during the run.

| Server CPU per file, µs | Without the feature | No snapshot | 24 snapshots |
| --- | --- | --- | --- |
| 500 files/s | 1,105; 1,082 | 1,081; 1,064 | 1,063; 1,056 |
| 3,000 files/s offered; 1,900 to 3,000 done | 369; 413; 314 | 355; 369; 329 | 368; 357; 332 |

The noise exceeds any difference. At 2,000 files/s, the new functions had 0.3% of the servers' `perf` samples without a snapshot, and 0.8% with 24. That omits their callees, such as the store.
In the saturated runs all 72 attempts succeeded. The longest hold of an attempt was 3 ms in the median, and at most 14 ms.

## The hold

`scripts/bench_snapshot_hold.sh` made 20 snapshots with 20 servers and 360 partitions on one machine of 32 cores, during `bench publish` at 20,000 operations a second. In this one run no attempt failed.

| Per snapshot | Median | Maximum |
| --- | --- | --- |
| Longest hold of a partition | 6.3 ms | 14.4 ms |
| Time until ready, for the whole command | 116 ms | 204 ms |

So one request per partition costs little, and they are not batched. The run has no network latency, and says nothing of the slowest of 60 machines.
