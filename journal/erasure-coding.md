# Erasure coding

**Problem.** Every byte was stored three times, so 5 PB needed 18 PB of disks. A failed disk was refilled only by its own server, in 7 hours or more.

Clients still write three copies, and each chunk group's leader later packs them into stripes. Coding in the clients would need new clients, leave small files
replicated, and still need this converter for existing data.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Packing | Whole chunks in each fragment; one concatenation, cut into k equal parts | The concatenation. With whole chunks, a group's last few chunks stay replicated, and unequal chunks waste parity. Sorting 4 MiB chunks first keeps their reads on one disk. The cost: a chunk of a small stripe is read in up to k steps |
| Which chunks need a file | A flag in the record; a second table | The table. The fetcher, the scrubber and a restart then never visit a coded chunk |
| Finding a disk's stripes | Scan all stripes; an index by disk | The index, at 15 more cells per stripe. Repair, balancing and the comparison with a listing all use it |
| Who deletes unlisted fragments | Holders ask the leader; the leader lists the holders | The leader. The same listing finds absent files, and the files of a disk that `disk add` gave a new id. Holders keep no durable state |
| Reads | The replica proxies; it redirects | It redirects, so the bytes cross the network once. The proxy remains for released and root-squashed clients. Its throughput was not measured |
| An unreachable server | Rebuild after 30 minutes; when it is lost | When it is lost. A rebuild is paced and stops when the server returns, so an early start costs little, and there is one timeout instead of two |
| When a released fragment goes | At the commit; once every voter has the entry | The latter. Otherwise a forced recovery from a follower that missed one repacking loses data that is years old |
| Suspending collection after a forced recovery | A flag that the recovery sets; comparing terms | Terms. A file from before the group's recovery term stays until the operator acknowledges that term, so no recovery can forget the flag |
| Converting unconfirmed chunks | Wait for the fence; do not | Do not. Fencing works on both tables, and the simulator covers more races |

## Placement by clients

Both are on main: clients send runs of k chunks to one group while conversion is on, and otherwise go round-robin. `scripts/erasure_coding/measure.py` alternates them,
on 15 servers of one machine with a load average of 70 to 145.

| | Round-robin | Runs |
| --- | --- | --- |
| One writer of 512 MiB, MB/s | 168, 164, 293, 117, 115, 112 | 170, 180, 270, 131, 126, 127 |
| One writer of 768 MiB, MB/s | 86, 85, 85 | 87, 103, 87 |
| Four writers, MB/s | 196, 265, 137, 117 | 211, 223, 125, 149 |
| Bytes repacked per deleted byte, deleting one of four files | 0.30, 0.34 | 0.00, 0.00 |

Runs cost nothing here. On separate machines, one writer's 64 MiB in flight reach two leaders instead of 16, so their links may limit it. That was not measured.

The group is a hash of the file plus the run's index, because a client's transfer threads share no state. Runs start at the second chunk: a file's
first 32 KiB may be inline, which leaves one chunk short.

## What went wrong

- A holder first capped its pacing delay at 8 s. With enough leaders that exceeds any rate limit. It now refuses, and the leader waits.
- The simulator missed `fragment-loss-ignored` for 100 s of seeds, presumably because reads, scrubs and repacking hid the loss. The liveness phase now empties a server and restarts it.
- A unit test expected `kCorrupt` and got the right bytes. A power loss had undone the removal of one replica's copy.

## Results

| Test | Result |
| --- | --- |
| `check_faults.py` from release 42d504e: power loss with 1,143 chunk files left, 267 flipped bits, a domain plus a disk | Every byte verified, also by the old client. Clean `fsck`, no unlisted file, 1.394 raw bytes per byte |
| `--workload coding` | 200 seeds passed, and 80 with the emptied server |
| Seeds until two violations: commit before sync, deletion above the watermark, no collection, ignored loss | 5, 9, 2 and 5 |
| Restart with 100,000 stripes of 2+2 | Healthy in 0.7 to 1.1 s, 43 MiB resident, a store of 20 MiB. A run with 1,000,000 gave no result, because another process took a stopped server's port. With that server down, the map reached version 679 in 11 minutes. That takes only one change: its version [skips to the seconds since the format](../docs/histories.md#undetected-rollbacks) |
| A later run with 1,000,000, three restarts | Healthy in 1.5, 1.1 and 1.5 s, 70 to 74 MiB resident, a store of 192 MiB |

docs/erasure-coding.md has the read and repair figures.

## Not done

- A fragment does not name its stripe or its chunks. If every replica of a catalog is lost or restored, retained fragments cannot be turned back into files.
- Nothing converts stripes back to copies.
- No repair was measured for more than 40 s, or on hard disks.
- Under a load average of 145, conversion took 30 to 66 CPU seconds per GB instead of 16. Timed-out writes that abandon a stripe are the likely cause, which was not confirmed.

## Question for many machines

On one machine all servers share a disk, which also cannot hold millions of real chunks. Twenty servers are the fewest that rebuild 11+4 in 5 domains with a choice of targets.
Do they convert and repair millions of small chunks, and which share of their throughput do clients keep during a repair?

They do: docs/erasure-coding.md has the figures. The 2,000,000 chunks became 2,296 stripes at 1.364 raw bytes per byte, and no server's memory passed 1.8 GiB.
`fsck` took 1.7 s. The clients finished 5,737, 6,191, 7,458, 9,061, 8,469, 10,241, 9,397 and 9,161 operations in each 5 s of the repair, against a mean of 9,057 outside it.
Their dip came first, while the server also fetched its replicated chunks again. The rebuild reached 125 MB/s, and spent its last 12 s on 13% of the fragments.
During the import, `status` said `degraded` without a fault: a write needs a majority, and busy servers fetched up to 17 chunks afterwards.
