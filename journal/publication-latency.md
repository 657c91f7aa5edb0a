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

## Not built

- **Outputs above 32 KiB.** One client publishes 80 to 86 files/s of 33,000 bytes, as on GlusterFS, and 37 to 41 of 1 MB. In a trace on a loaded machine, the `FSYNC` of
  33,000 bytes took 5.8 ms: 0.7 to reach the replicas, 2.2 for the chunk's file and directory, 1.3 for its log entry and 1.6 for the extent. Committing such data in the log
  and compacting it later would leave one commit, but it only defers the other syncs, and needs back-pressure from the compaction.
- **A preload library** that sends `rename` and `unlink` around the directory's lock. It would leave 0.5 of 2.5 commits under that lock. It also passes by
  read-only bind mounts, security modules and `inotify`.
- **Overlapping syncs of the log.** A frame proves that its predecessor was synced, so this needs a new format.
- **Fewer copies of a stream.** The leader still serializes a chunk once per follower, and each server copies it when parsing and before the direct write. In a profile,
  clearing new pages had 27%, OpenSSL 21%, `memmove` 10% and xxHash 2%.
