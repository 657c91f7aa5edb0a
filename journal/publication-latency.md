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
