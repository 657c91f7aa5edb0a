# The mount's own cost

With the client cache, a `stat` needs no server and consists only of upcalls. In a profile of the daemon answering `FLUSH` for 16
threads, over half of the time was in the kernel's wake-up and context switch, and no function of the daemon reached 1%.

Unless noted, figures are ranges of three runs of 1 to 2 s at commit 42c733e, on an idle 32-core AMD EPYC VM with 3 servers of 4 event
loops and 4 mounts. Each variant changes one constant.

## Polling and reply threads

| Calls per second | Both | `kPollDuration` 0 | No reply threads |
| --- | --- | --- | --- |
| `stat` at depth 3 on one mount, 1 process | 6,000 to 7,100 | 2,200 to 2,700 | 6,600 to 7,000 |
| 8 processes | 27,500 to 28,500 | 13,200 to 15,400 | 14,800 to 16,600 |
| 32 processes | 38,000 to 45,500 | 40,800 to 43,700 | 13,900 to 17,100 |
| `bench mix --files 1000`, 64 threads | 12,900 to 14,900 | 13,100 to 13,900 | 8,700 to 9,800 |
| `bench publish`, 1 thread | 296 to 309 | 309 to 337 | 369 to 412 |
| `bench publish`, 64 threads | 3,900 to 4,400 | 2,600 to 3,300 | 4,000 to 4,400 |

The reply threads cost a single publisher about a quarter. The cause was not profiled. They stay, because they gain half on `mix`.

The plan was to run handlers on several threads. It was not built: the handlers are cheap, they share the node table, the cache
and the state of each calling thread, and a lock request must be processed after an earlier `RELEASE`. So one thread reads and handles
every upcall, and only the write of the reply moves, when three upcalls arrive without a pause. That one thread is now the limit.
A first version posted batches of 4 or 8 replies to a thread pool. The event loop still spent 43% of its time in wake-ups, now of the
pool, so the threads poll for 30 µs instead. FUSE over io_uring is disabled in the test kernel and was not tried.

## Where a caller's time goes

All figures here are from a loaded machine. `ls -lRA` of 634 files makes 3,809 upcalls in 0.13 s, against 0.011 s on a local disk. The
median upcall is answered in 7 µs. Most of the other 25 µs is the caller's wake-up, since this guest halts an idle processor at once.

| Experiment | Seconds, five runs |
| --- | --- |
| None | 0.125 to 0.189 |
| The event loop at `SCHED_IDLE`, so that the caller may wake on its processor | 0.123 to 0.166 |
| The loop pinned to the processor on which the caller starts | 0.116 to 0.228 |
| Both pinned to one processor | 0.082 to 0.112 |

So answering on the caller's processor would gain a third at best, and the scheduler does not keep the caller there. Only
[fewer upcalls](kernel-cache.md#attributes) can approach 0.04 s.

That third was wrong for an idle machine, whose processors halt. Two runs at 17005445 on an idle one with 32 cores, in ms:

| Placement, by `taskset` | `ls -lR` of numpy | `import numpy, pandas` | `cp -a` of `numpy/core` |
| --- | --- | --- | --- |
| None | 307–361 | 1,040–1,080 | 490–517 |
| The caller on one processor | 268–327 | 1,060–1,120 | 551–590 |
| Also a `SCHED_IDLE` loop there, so that it never halts | 225–240 | 709–823 | 591–597 |
| The caller and the daemon's event loop on one processor | 128–134 | 624–636 | 443–454 |

So wake-ups on another processor are 60% of `ls -lR` and 40% of an import. The scheduler would keep the caller on the loop's processor only if the loop
followed it at `SCHED_IDLE`. That was not built: a caller that then computes would starve every other caller and each recall, and new threads would inherit both settings.

In `mix` at 18,000 operations/s, the 64 callers spent 36% of their time in `GETATTR` (13 per operation, median 55 µs), 9% in `LOOKUP` and 13%
in mutations. About 37% was outside upcalls: wake-ups, kernel locks and the callers themselves. From 47bd292 to 4e917c8, `mix` rose from
12,100–12,600 to 15,300–17,100 operations/s. That is the sum of longer entry timeouts, fewer requests for [busy directories](busy-ancestors.md)
and a `GETATTR` without coroutines, which were not timed separately. The loop's CPU per cached upcall fell from 5.4–5.7 to 4.7–5.5 µs.

A later profile of the daemons in `mix`, on a loaded machine, had 17 upcalls per operation, of which 14 were `GETATTR`s. Switching and waking threads had 35% of the samples,
reading the clock 13%, and all code of TetherFS 25%. Only one of its functions reached 1%.

Several reader threads were not built. They could answer from a table of the replies to which `attributes` would give a timeout, and check the
clock themselves. Every other upcall would take one more hop, and must keep its order with `RELEASE` and `INTERRUPT`.

## Streaming

Before these changes and the cache, on a loaded machine, four streams held up a `stat` for 891 ms and the rename of an empty directory
for 1.9 s. Transfers from 256 KiB now run on up to four threads with their own connections.

| | Chunk threads | None | Threads, and jemalloc's `oversize_threshold` at 4 GiB |
| --- | --- | --- | --- |
| `dd bs=1M count=1024 conv=fsync`, MB/s | 480 to 588 | 431 to 474 | 521 to 548 |
| Reading that on another mount, MB/s | 742 to 1,000 | 662 to 694 | 684 to 794 |
| Four streams together, MB/s | 634 to 776 | 466 to 490 | 558 to 794 |
| `stat`s per second beside them, 1 ms apart | 59 to 225 | 16 to 17 | 168 to 202 |
| The slowest, ms | 36 to 80 | 76 to 102 | 41 to 46 |

The target of 20 ms is missed. The event loop still copies each written byte four times, which was 35% of its samples, and each of a
call's upcalls queues behind up to four writes of 1 MiB. The next step is a shared buffer from the device to the socket. The
allocator's setting changed nothing beyond the noise and is not used. large-files.md continues from here.

A directory rename flushed every file of the mount, because another client might move one into the directory meanwhile. For a
directory without subdirectories it now flushes only the files in it, and the rename requires the directory's change time. `mv` of an
empty directory beside the four streams takes 90 to 192 ms.

## Pages that survive a change of metadata

An open dropped the pages if the change time had moved, as it does for `link`, `chmod` and `rename`. The size and modification time are
no proof, because `utimensat` can restore them. A stored data version would need a disk format in which released replicas agree. So the
mount hashes the file's chunk references instead, at the cost of one query per version of a file from 1 MiB. Holes and inline extents
can return to an earlier state, so the pages from the first of those are dropped.

## Upcalls and requests that remain

| Per file, traced with the `fuse:*` tracepoints | Commits | Upcalls |
| --- | --- | --- |
| `tar x` as root | 5: create, write, times, owner, mode | 13 |
| `cp -a` | 4 | 30 |
| `rsync -a` | 6 | 37 |
| `ls -lR` | 0 | 4 |

The commits were over 80% of the time of the first three. Not built:

| Idea | Reason |
| --- | --- |
| `FOPEN_NOFLUSH` for readers | Closing any descriptor of a file must release the process's `fcntl` locks, and only `FLUSH` reports that |
| Skip a `chown` or `chmod` that changes nothing | It must still advance the change time |
| One commit for the buffered write and the times | It would save one commit of 4 or 5, and needs a new command. It was built [later](mount-mutations.md#fewer-commits) |
