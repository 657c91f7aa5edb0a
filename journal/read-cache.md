# Reads of new files

The page cache for plain reads was [later given up](bugs/cached-reads-of-changing-files.md).

## Problem

A file that was under a minute old, or open with `O_RDWR`, bypassed the kernel's page cache. `mawk` makes 9,500 reads of 39 MB, so a new file took 5 to 6 times as long as an old one.
GNU ld makes 13,900 reads and 14,200 writes of its output, and took 18 times its local time.

## Which descriptors the kernel caches

| Option | Result |
| --- | --- |
| `O_RDONLY`, if the file has over 32 KiB and no registered writer at the `open` | Chosen. It needs no clock and no new state on the servers |
| The same, but only if one descriptor has written the file | Not built. It would keep the follower of a log direct, but needs a logged flag, and the output of `>>` would need the age rule again |
| Also the `O_RDWR` descriptor of a sole writer | Not built. Each write through the page cache sends a `GETXATTR`, so ld would trade 13,900 `READ`s for 14,200 of those. A write after `fcntl(O_APPEND)` would fail, and every kernel would get the races of [rule K11](kernel-rules.md) |

An append registers no writer, so the follower of a new log is now cached. Four cases that were right for new files needed a change to stay so.

| Case | Change |
| --- | --- |
| `sendfile`, or a `read` that starts before a truncation, reaches the padded page without an upcall | The opener, and each thread with an upcall, counts as a reader until its descriptor is released. The checker no longer accepts zeros after a remote truncation for an identified reader |
| An open descriptor is read under a lock of another file | Each lock compares the versions of the cached open files. In an outage it waits 2 s, and then evicts |
| A reader polls for an overwrite | The size poll also compares versions. Such a reader is still late by that poll's interval |
| Appends after a `cat`, or beside `tail -f`, were not buffered while pages were cached | An append reports its end, so no query follows it |

The cost: one `dd bs=1M` of a new 256 MiB file took 0.98 to 1.41 s instead of 0.85 to 0.91 s. A lock and unlock with 200 cached open files took 8.4 to 9.4 ms, and 7.7 to 10.4 ms before.
Both were measured at a load of 70 on 32 cores. New files also share the [remaining zeros](limit-cached-zeros.md) and [errors](limit-read-error.md) of old ones.

## Direct reads

| Option | Result |
| --- | --- |
| Fetch a whole block at a descriptor's fourth small read within one MiB, and all extents at its fourth request | Chosen. Together they took ld from 11 s to 6 s on the loaded machine |
| Keep the blocks that this client has uploaded | Not built. It would save one fetch per block |
| A descriptor with buffered writes keeps the extents of each 64 KiB that it reads, until its next commit | Chosen. Its commits recall the client's cached extents, so half of ld's reads had sent a request. Now one in 25 does |
| Remember a caller's heap | Chosen. Each `READ` had gone to a thread that checks whether its buffer is a [shared mapping](limit-pinned-pages.md). For SQLite, one in 50 now does |
| Read `/proc/PID/pagemap` on the event loop | Rejected. It takes the caller's `mmap` lock, whose holder may wait for the daemon |

The remembered heap was dropped when the size of the process's shared and read-only mappings changed. A program could defeat that, so [it was removed](bugs/mapped-buffer-taken-for-private.md).

## Measurements

Seconds in three alternating runs of `scripts/bench_tools.sh --programs large` on an idle 32-core machine. The last two changes for direct reads were measured only together.

| Program | `fc6b0c90` | `0b9e84de` | Gained by |
| --- | --- | --- | --- |
| `awk_new` | 1.73 to 1.96 | 0.19 to 0.24 | The page cache |
| `sed_new` | 0.85 to 1.02 | 0.12 to 0.13 | The page cache |
| `while_read` | 5.2 to 5.8 | 1.2 to 1.3 | The page cache |
| `static_link` | 4.9 to 5.6 | 2.2 to 2.6 | Extents and heap |
| `sqlite_query` | 3.1 to 3.6 | 1.3 to 1.4 | Heap |

The static link misses its target: it takes 11 times its local time instead of 3, or about 80 µs for each of 28,000 upcalls. On a loaded machine, switching and waking threads
was 39% of the daemon's profile, and no other function had 2%. Nextflow was not timed, because neither Debian nor the available part of conda-forge has it.

## An early end of the file

The daemon lowered `i_size` to a size that it had queried earlier, and another client could have appended since. A cached `read` that began below the old `i_size` has sent no `GETATTR`,
and `filemap_read` then stops it at the lowered one. A second query before the lowering would leave the same window. The age rule had kept new files from this case.

With delayed replies, a tester (a model) counted these early ends in about 1,350 truncations:

| Build | Old file | New file |
| --- | --- | --- |
| `42d504e` | 31 | 0 |
| `0b9e84de` | 8 | 3 |

A speed change must not add a wrong answer, so `9b1be76d` restored the minimum age of a minute. [Size leases](size-leases.md) then closed the window, and the age rule was removed again.
New files share [what remains](size-leases.md#what-remains) of it, and the [remaining zeros](limit-cached-zeros.md).
