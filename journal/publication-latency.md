# The latency of a publication through a mount

Figures are from an idle 32-core virtual machine with 3 servers of 4 event loops on one disk, and 4 mounts. Each is the range of three runs of 2 s of
`scripts/bench_mounts.sh`. Variants ran alternately in one build. Machines differ between tables.

## Problem

At c523b20, `publish` gave 166 to 198 files/s with one client and 1,190 to 1,290 with 64. GlusterFS gave 82 to 89, and 575 to 637.

## Roofline

A round trip takes 0.09 ms and a sync 0.15 ms. A commit needs two round trips, to the leader and to a follower, and one sync: 0.34 ms. The workload has four
commits per file, because it also removes each result.

- **One client.** Four commits and a read take 1.45 ms, which allows 690 files/s. The kernel's 48 upcalls need a wake-up of the caller each, about 30 µs here.
  With those the limit is 345 files/s.
- **64 clients.** 50 share a directory, whose lock each of four kernels holds for 2.5 commits and 9.5 upcalls per file. That is 1.14 ms, which allows
  4 / 1.14 ms × 64 / 50 = 4,500 files/s.

## Trace

Means in µs, from `perf record` with the tracepoints `fuse:fuse_request_send`, `fuse:fuse_request_end` and those of `fdatasync` and `sendto`:

| Per file | Count | 1 client | 64 clients |
| --- | --- | --- | --- |
| `CREATE` | 1 | 578–819 | 1,460–1,540 |
| `FSYNC` | 1 | 519–703 | 1,440–1,560 |
| `RENAME`, half across partitions | 1 | 635–813 | 1,630–1,710 |
| `UNLINK`, half across partitions | 1 | 730–879 | 1,840–1,900 |
| `READ` | 1 | 89–135 | 251–280 |
| `GETATTR`; `LOOKUP` | 24; 15.5 | 17–19; 31–39 | 43–48; 81–84 |
| `fdatasync` | 10.5, or 5.7 with 64 clients | 241–297 | 301–315 |
| `sendto` | 37, or 32 | 15–18 | 24–26 |

A sync takes twice its idle time, because two or three servers sync at once on one device. The rest of a commit is mostly wake-ups of halted processors.
Each `UNLINK` ended with a query, under the directory's lock, for whether the file still had a name.

## Changes

| Change, by itself, at 63ac1af | With | Without | Kept |
| --- | --- | --- | --- |
| Servers poll for up to 15 busy clients instead of 2. `publish`, 64 clients, files/s | 1,510–1,590 | 1,280–1,320 | Yes |
| Its server µs per operation | 1,730–1,810 | 720–790 | |
| Its effect on `mix`, operations/s | 9,400–11,100 | 11,100–11,300 | |
| The reply to an `unlink` says that the file has no name left, which saves the query. 1 client | 185–212 | 178–210 | Yes: it is a round trip under the lock |
| The same with 64 clients | 1,390–1,580 | 1,350–1,550 | |
| Entries go to both followers at once. 64 clients | 1,390–1,580 | 1,390–1,470 | No. It had gained 9 to 13% while the servers slept. It is in 022982a |
| One pass for both checksums of a chunk. `stream`, server s per GB written | 8.4–10.9 | 8.8–9.9 | No. It is in 8951451 |

Servers poll only on a machine with idle processors, and from 16 clients on they batch instead, so a cluster with thousands of active mounts gains nothing from that.
The loss in `mix` is probably that the servers took the idle processors of daemons on the same machine. [The daemon's polling](daemon-polling.md) has its own entry.

## What bounds it at 003fda0

One measurement had given 139 files/s with one client, against 179 at 42d504e, and cached directory entries were suspected. That did not repeat. Six alternating runs gave 195 to 241
against 179 to 205. Three without cached entries gave 192 to 204, and two after `publish` with 64 clients and `mix` gave 201 and 214. The cause of the low figure is unknown.

`scripts/trace_upcalls.py` divides the 4.85 ms of one client's file:

| Part | ms | Floor |
| --- | --- | --- |
| `CREATE`; `FSYNC`; `RENAME`; `UNLINK` | 0.75; 0.65; 0.80; 0.80 | 0.34 each, so they take 1.9 to 2.4 times that |
| 24 `GETATTR`, with the caller's time | 0.84 | |
| 5 `LOOKUP`, which include the reader's 1.5 queries | 0.47 | 0.14 |
| The rest | 0.54 | |

A local commit spends about 55 µs in the daemon before its request, 70 to 100 in the leader before its append, 220 to 270 in the syncs, 80 until the reply is sent, and 100 until the upcall is answered.
A commit across partitions can wait for two syncs in a row, because one of three servers has to store an entry of each partition.

| Experiment, one run unless it has a range | 1 client, files/s | 64 clients |
| --- | --- | --- |
| None; traced | 195–241; 206 | 1,510–1,560 |
| The servers on tmpfs, traced with one client | 247 | 1,710 |
| The caller and the daemons on one processor, traced | 206 | |
| The daemon polls for 80 µs after every reply; for 3 ms | 194–221; 175–190 | 1,560–1,600 with 3 ms |
| The daemon at `SCHED_IDLE` and polling, traced | 202 | |
| A server's event loop is paced while it polls. That is the case except in 003fda0 | | 1,510–1,560 |
| A `SCHED_IDLE` loop keeps every processor from halting, traced with one client | 43: each sync took 2.6 ms | 373 |

**The guess that syncs are the limit was wrong.** Without them a commit still takes 0.44 to 0.50 ms. In profiles on a loaded machine, switching and waking threads had 27% of the daemon's samples and 20% of the servers'.
No function of TetherFS reached 0.5%. The target of 1.3 times the floor therefore needs a shorter path throughout, which no single change gives.
The test disk has ext4 without a journal, where a third of the syncs also write the log's inode, at 60 µs or more.

[Inline commits](medium-files.md) and [a preload library](preload-library.md) have their own entries.

## Streams

Server seconds per GB written in `stream`, six runs each at 47e9321:

| Change, by itself | With | Without | Kept |
| --- | --- | --- | --- |
| A request's chunk is encrypted from its own memory, without a copy per follower | 9.4–10.5, median 9.5 | 9.7–11.7, median 10.1 | Yes |
| A direct write from the parsed chunk, which `cache_oblivious:false` was to align | The same | 9.3–10.8 | No: Debian's jemalloc rejects that option. It is in 97c29ae |
| No polling for commits while a server receives a stream, three runs at 59f1b09 | 8.7–9.9 | 9.2–9.9 | No. The guess that polling had a third of that time was wrong. It is in a56be1a |

In a profile on a loaded machine, the kernel then had 43%, OpenSSL 26%, `memmove` 15% and xxHash 5%. Each server still copies a chunk when it parses it and before the direct write, and hashes it twice.

## Messages per file

On twelve servers of 4 cores with 800 mounts, `publish` ended at 6,000 files/s. The suspect was a convoy behind the listings of the output directory, which wait for
its intents and delay its prepares. On three local servers with 24 mounts and 120 files/s, the counters gave these figures per file:

| Requests | Mutations | Log entries | Batches between servers | Log syncs | Lock waits | Waits for recalls |
| --- | --- | --- | --- | --- | --- | --- |
| 13.7 | 4.0 | 6.1 | 19.6 | 7.4 | 0.25 | 0.27 |

That shows no convoy, but does not exclude one at a longer round trip. On one of the twelve servers, the program's own code had 26% of the busy time, and the
virtual machine's network tunnel and kernel workers about 40%. No function of ours stood out, and nothing was changed.

## Not built

- **Overlapping syncs of the log.** A frame proves that its predecessor was synced, so this needs a new format. The tmpfs row bounds its gain.
