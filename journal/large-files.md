# Large files

## Problem

`stream` through four mounts wrote 639 MB/s and read 1,590, against targets of 1,220 and 2,060, which are twice CephFS. Four streams
delayed a `stat` by 36 to 80 ms. With 256 writers the bandwidth fell to a third, and chunks needed repair without a fault.

"Quiet" below is an idle 32-core VM with 3 servers of 4 shards on one virtio disk. "Loaded" is the same type at a load average of 50 to
90. `scripts/bench_streams.sh` gives the figures for mounts.

## The limit

24 threads each write new 4 MiB files and call `fdatasync`. Two runs each:

| MB/s | Page cache | `O_DIRECT`, 4 KiB pages | `O_DIRECT`, huge pages |
| --- | --- | --- | --- |
| Write, quiet | 2,170 and 2,380 | 1,420 and 1,620 | 2,490 and 2,500 |
| Write with rename and directory sync, loaded | 1,130 and 1,190 | 970 and 1,160 | 1,890 and 2,010 |
| Its system CPU seconds for 1.6 GB | 7.0 and 8.7 | 0.5 and 1.0 | 0.5 and 1.6 |
| Read, not cached, loaded | 1,350 and 1,810 | 1,230 and 1,370 | 5,300 and 5,680 |

Three replicas share the disk, so durable writes end at 833 MB/s. **Twice CephFS, which does not sync, is above that limit.** `fallocate`
changed nothing. Overwriting allocated blocks without a sync reached 4,300 MB/s, but a new cluster has no files to recycle. Delaying
the third copy until after a short benchmark would raise the figure and help nobody.

`O_DIRECT` alone is slower than the page cache. The device takes 254 segments per request, which is the probable reason why huge pages matter.

## Profile

Writing and reading 512 MiB, loaded, cost 4.1 s on the shards' loops, 1.8 s on the disk threads and 2.3 s in the mounts. On the servers
OpenSSL had 20%, clearing new pages 16%, `memmove` 7% and XXH3 6%. I had expected the copies of Protocol Buffers to lead. A copy is cheap, and the
first touch of its target is not.

## Changes

| Change | Effect |
| --- | --- |
| Chunk files use `O_DIRECT` through a huge-page buffer per thread. XXH3 selects AVX-512 at run time | Disk threads 1.8 to 0.6 s, XXH3 0.35 to 0.14 s, loaded. **Reading new data fell from 1,700 to 1,450 MB/s**, quiet, since it comes from the disk. A range enters the page cache when it is read again, and the scrub now verifies the disk |
| A transfer loop per shard owns the connections that carry chunks | Shards' loops 4.1 to 1.0 s, loaded, mostly ticks and wake-ups |
| An upload shares the buffered block | One 4 MiB copy less on the mount's loop. Together with the transfer loops, the slowest uncached `stat` went from 32 and 99 ms to 24 and 25, and its median from 1.7 and 4.8 ms to 0.4, quiet |
| Admission before a large chunk is sent | 256 writers: 180 to 386 MB/s, and 75 repair fetches to none, quiet |
| The mount raises the kernel's read-ahead to 1 MiB | Reads 1,450 to 2,350 MB/s, quiet. On the loaded machine it showed no gain, and I nearly dropped it. A page fault in a mapping now also reads up to 1 MiB |
| jemalloc keeps large free ranges, and purges on its own thread | Page faults for 2 GiB: 10,900 to 3,200 in a server and 373,000 to 240,000 in the mount |
| The mount copies one large write per loop iteration | With the previous row, p99 of `stat` 9 to 10 ms became 6 to 9, loaded |
| Huge pages for the mount's heap | Rejected: reads 1,610 MB/s against 1,450, quiet, but p99 of `stat` 10 to 40 ms, loaded, because the loop clears 2 MiB per fault |

A receive buffer now grows to a large frame in one step, and the client reuses the memory of blocks that have been read. Neither was measured alone.

## Result

| Target | Before, quiet | After the first four changes, quiet | After all, at a load average of 35 |
| --- | --- | --- | --- |
| Write 1,220 MB/s, and 80% of the limit, which is 667 | 708 (485 to 755) | 741 (594 to 787), but 563 to 663 in 15 later runs with other mount settings | 578 (573 to 579) |
| Read 2,060 MB/s | 1,700 (1,590 to 1,990) | 1,450, and 2,350 (1,630 to 2,420) with the read-ahead | 2,420 (1,990 to 2,610) |
| Slowest `stat` 20 ms | 32 and 99 | 24 and 25 | 15, 19 and 15 |
| Library, write MB/s with 4 and 256 clients, one run | 650 and 180 | 559 and 386 | |

Writes by a few clients were limited by the disk before and did not improve. The final code has not run on the quiet machine, and the
remaining loss with 256 clients is unexplained.

## Why many writers collapsed

A leader refused a chunk above its budget only after receiving it, and the writer sent it again. The leader also held up to 128 MiB while a
connection to a follower queued at most 64 MiB, so by reading, copies failed at once and were fetched later. Now the queue is larger
than the budget, and writers wait in order without sending. An admission carries no token: it only reserves space in a window for 200 ms. A
released client, a late chunk and a new leader therefore need no special case.

## Routing to a transfer loop

The preamble's shard number is taken modulo the shard count. A client adds a multiple of that count to reach 2^20, so a released server
still selects the right shard. A new field in `hello` would arrive after the connection has been given to a loop.

## Not done

- A few chunk groups per partition would batch deletions, but would limit one directory's bandwidth to those groups. That needs a measurement on many servers.
- Each restart still lists all chunk files, and small chunks are not packed.
- Repair fetches and extent compaction still transfer on the shard's loop.
