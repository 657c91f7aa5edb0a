# Several data disks per server

**Problem.** A server had one disk, so one I/O error stopped it and refilled all of it. A write succeeded on a majority, so with unequal servers,
chunks had two copies from 56% full, and the writer saw no error.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Unit of replication | A Raft group per disk; groups per server | Per server. Groups of 100 GB would number 80,000 in every client's map at 50 PB |
| Finding a chunk | A local index; rendezvous hashing with probing | Hashing. No index can disagree with the files, and a disk can leave or return at any time. The cost: a chunk that is not on its first disk takes more lookups |
| Telling replicas of a loss | An event per group; one generation counter | The counter. It changes before the disk is detached, so a replica that compares it can never report lost files as present to a move |
| A missing disk at the start | Refuse to start; serve without it | Serve. The directory is never written without its identity file |
| A failed disk that works again | Reuse its id; require `disk add` | `disk add`, which keeps the files under a new id. States then only advance, so the server's and the map's copies merge by their maximum |
| A full voter | Write to the majority; refuse | Refuse. Waiting for all three copies would put the slowest disk on every write, so a leader waits only for a voter whose last answer was a refusal. The first such chunk is fetched into a 5% reserve |

## What went wrong

- The limit on a disk's queue first refused writes. With one data disk, three leaders' windows exceed it. It now only changes the order of the disks.
- With the repair reserve, `ENOSPC` came before the log and the store began to shrink. `ServerWithADamagedLogRecoversFromSnapshots` failed, and both now use one threshold.
- Each disk thread kept a 4 MiB transfer buffer: 1,277 MiB resident with 100 disks, against 165 MiB for a peer without any. The threads now share a pool. That gives 269 MiB.
- `drain` refused if a full disk would leave no majority with space. One full voter now refuses chunks with or without the drain, so that check is gone.

## Measured

All on one 32-core virtual machine that other work kept busy. The disks are loop devices on tmpfs, so no figure includes seeks.

| Test | Result |
| --- | --- |
| 3 servers of 400 MiB and 3 of 1,200 MiB, ext4, 1 MiB files until `ENOSPC` | 91.6% of the raw space used. All 1,377 chunks have three copies, and every byte reads back |
| 24 XFS disks of 600 and 1,200 MiB on one of 3 servers, 140,190 chunks of 33,000 bytes from `bench publish` | Two large disks have 7,889 and 8,042 chunks, two small ones 3,712 and 3,742. 278 MiB resident, against 255 MiB for a peer |
| One of them shut down while idle | Failed after 2.4 s. Its 7,889 chunks were repaired in 5.1 s; the estimate at 2 s was 5 s more |
| `disk remove` of another | 8,471 chunks in 7.3 s |
| `kill -9` and a restart | Healthy after 6.2 s, with one file per chunk and a clean `fsck` |
| The same with 295,995 chunks, on 1,000 and 2,000 MiB | 16,520 chunks repaired in 11.3 s, 17,669 moved in 9.3 s, healthy 4.8 s after a kill. 531 MiB resident, against 494 MiB for a peer |
| 13 disks and chunks of 4 MiB | 1,224 MiB repaired in 4.6 s: 266 MiB/s, of the 480 that the limits allow if all disks are equally large |
| 100 disks | 642 threads. A failure, a removal and a restart leave one file per chunk |
| Rolling upgrade from 42d504e under its `bench publish`, adding two disks per server | 16,000 operations and no violation. The disks stayed empty until the last server was upgraded |
| `bench publish --content-bytes 1048576`, three alternating runs, server CPU per operation | 42d504e: 4.0, 4.3, 4.2 ms. Now: 4.3, 4.3, 4.4 ms. With 4 data directories: 3.5, 4.5, 4.3 ms |

With `--expect-violations 3`, the simulator stops after 12 seeds for `disk-loss-ignored`, and after 18 for `disk-removed-before-empty`. For each,
the check of chunks that left with a disk is among those that fail.

## Not done

A restart still lists every chunk, in the background. A repair writes only to the disks of one server, which bounds it to 40 MiB/s each. [Erasure coding](erasure-coding.md)
lifts both limits for converted data.

## Rebalancing

After a disk is added, each chunk moves to the disk that ranks first for it, if that one is 10 percentage points emptier. Moving arbitrary chunks from the fullest disk
would even out the space as well, but each read of them would probe several disks. A file can now move against the rank order during a read or a listing, so both look again after any move.
