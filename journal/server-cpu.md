# The servers' CPU time per published file

## Problem

A file cost the servers 1.05 ms at [full size](main-job-runs.md), against a target of 0.6 ms. On faster virtual hosts of 4 cores, the same code took 0.75 ms. A profile of one of those gave:

| Share of the server's samples, % | 4 KiB | 64 KiB | 1 MiB |
| --- | --- | --- | --- |
| User space of the event loops | 61 | 31 | 34 |
| Page faults, and writes into new pages of the page cache | 15 | 45 | 21 |

- The profile of user space is flat. Applying entries has 17% over all replicas, grants 6% and `memmove` 7%. No other function of ours has more than 2.5%.
- By that profile, new memory costs about 13 µs per 4 KiB on these hosts, whose hypervisor takes free pages back. A run of 10 s only ever fills the caches and the log.
- By reading, the log's 3.4 writes per sync are the frame, the witness, the version record and the sync marker. Each of the small ones reveals a rollback or corruption, so they stay.

## Changes

| Change | Reason, or its gain alone |
| --- | --- |
| The log drops its synced frames from the page cache, in steps of 4 MiB | It no longer fills 300 MiB of new pages. A restart reads the log from the disk |
| Its writes end at a multiple of 4 KiB | A write into an uncached block of a reused segment would first read that block |
| A row keeps one cell of about 4 KiB in its only page. A larger cell gets a page without a copy of its neighbors | A file of 4 KiB needed an index and two more copies. Splits had 3.5% of the samples with 64 KiB |
| A flush reserves its whole batch | Its growth had 11% of the samples with 64 KiB, with its first accesses |
| A loop reads all sockets into one buffer | A write of 4 KiB took two `recv` calls and two allocations |
| Log records and write requests are copied less | 1.5% of the samples |
| The end of a leader's own sync waits for a follower's acknowledgement to wake the loop | By counting, 3 of a file's 20 wake-ups of loops at 333 files/s per server. Not measured: on loopback the acknowledgement is as early as the sync. Reverted, because [four unit tests](flaky-tests.md) failed with it. Commit ba309ae5 holds it |
| The log's thread has the shortest time slice | On a loaded machine, it waited 55 to 96 µs for a processor per switch instead of 117 to 247. A quiet one showed no gain |

| Servers' CPU per file at the peak, ms | Before | After |
| --- | --- | --- |
| A quiet machine: 3 servers on 4 cores each, 200 mounts, three alternating runs. All changes but the time slice | 0.88; 0.96; 0.94 | 0.92; 0.90; 0.90 |
| Virtual hosts with `--cache-directories`, one run each on different hosts. The first six changes, with those of the clients | 0.68 on 3 servers; 0.81 on 6 | 0.65 on 12 |

**The gain is at most a few percent, and the target is missed.** The quiet machine keeps its memory, so it cannot show the gain of fewer new pages. Larger files were not measured again.

### The commit interval

With one worker per mount, a mutation spent 8.9 ms in its server, and busy servers used the interval of 2 ms. The shorter intervals were only for clients that send within 0.3 ms of a response, which a mount's caller rarely does.
The interval now depends on the number of clients alone, which also removes it from a busy server at a moderate rate. The gain has not been measured. The cost should be small: without any interval, the peak took 0.68 ms per file instead of 0.65.

## Tried and left out

| Idea | Measurement |
| --- | --- |
| Two loops on 4 cores; one | 20% and 35% less CPU on a loaded machine. On virtual hosts two loops took 0.67 ms against 0.65 and lost 9% of the rate, and one loop lost up to a quarter |
| Loops that poll only at multiples of 1 or 2 ms | No gain on a loaded machine, which batches by itself. Not run on a quiet one |
| Huge pages for the code, as in the mount, measured together with the time slice | 0.88; 0.92; 0.93 ms against 0.92; 0.90; 0.90 |
| Segments that a background thread fills in advance | Not built. It moves the same writes, and only until the log reuses its files |

## Large trees

We expected cache misses to slow the job in a large tree. They do not, because it works in new directories: beside 4 million files and with a budget of 600 MiB, the loops took 272 µs per mutation, against 264 in an empty tree.

**The gap is compaction of the files' content,** which a run of 10 s never pays. In an empty tree on a loaded machine, it took 16, 55 and 126 µs per mutation in three periods of 30 s, of 350 to 470 in all.
A throwaway program wrote the job's keys to RocksDB with the store's options. Each row is one run on a loaded machine, and is per replica.

| Earlier files; new content | Options | CPU per file, µs | Bytes written per byte |
| --- | --- | --- | --- |
| None; 4 GB | The store's | 82 | 4.1 |
| 10 million; 4 GB | The store's | 106 | 4.2 |
| | Tables that end with their group's table | 101 | 3.3 |
| | Values from 1 KiB on in blob files | 36 | 1.1 |
| 3 million; 3 GB | The store's | 111 | 4.1 |
| | Compactions read 1 MiB at a time | 103 | 4.1 |
| | That, and a base level of 1 GiB | 78 | 3.5 |

So earlier files add about 7% to a file's whole cost, and blob files would save about a fifth of it. They were not adopted: a blob file is freed only once all tables that refer to it are compacted, which a full disk cannot do in small steps, and the scrub would have to verify them.
A base level of 1 GiB needs more space for one compaction than the store reserves. 33 million files per server were not run.

## A leader's slow disk

With syncs of 100 ms on one of three servers and half of the peak load, three runs on the quiet machine had a p99 of 12 to 14 ms. The slowest operation per 500 ms was 9 to 25 ms during the fault, and 4 to 53 ms outside it. Nothing had to change.

## Next

- A leader with a lossy link keeps its groups, although its commits take 130 to 245 ms. Batches could carry each loop's commit latency, so that it compares itself with its followers.
- A file of 64 KiB passes through the log and the store before it reaches a chunk. One of 1 MiB is limited by the network's CPU time on these hosts.
