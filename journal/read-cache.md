# Small reads of new files

## Problem

A file that is under a minute old, or open with `O_RDWR`, bypasses the kernel's page cache. Unless its reads were sequential, each one asked the leader for extents and a chunk server for bytes.

## Options

| Option | Result |
| --- | --- |
| Fetch a whole block at a descriptor's fourth small read within one MiB | Chosen. Chunks are immutable, so nothing can become stale. 1,000 such reads fetch 1 MiB and 300 bytes |
| Ask for all extents at the fourth request, so that the client caches them under the attribute grant | Chosen. A remote write recalls them. The two were measured only together |
| Keep the blocks that this client has uploaded | Not built. It would save one fetch per block |
| Let the kernel cache a finished new file | Not built. Only this removes the upcall per `read`. But it would expose new files to [zeros](limit-cached-zeros.md) and [errors](limit-read-error.md), and fresh seeds were [still finding](bugs/rare-mount-seeds.md) races of cached reads |

## Measurements

`scripts/bench_data_tools.sh` on three local servers, alternately before and after, in seconds. The machine's 32 cores had a load of 35 to 100.

| Program | Local disk | Before | After |
| --- | --- | --- | --- |
| `awk_old` | 0.14, 0.18, 0.18 | 0.36, 0.20, 0.22 | 0.20, 0.22, 0.29 |
| `sed_old` | 0.05, 0.09, 0.08 | 0.18, 0.13, 0.15 | 0.14, 0.14, 0.14 |
| `awk_new` | 0.17, 0.15, 0.12 | 0.83, 1.41, 2.09 | 1.36, 3.13, 0.76 |
| `sed_new` | 0.09, 0.10, 0.08 | 0.51, 0.72, 1.57 | 0.73, 1.18, 0.36 |
| `while_read` | 0.28, 0.28, 0.30 | 15.70, 20.59, 20.16 | 3.81, 4.67, 1.94 |
| `static_link` | 0.35, 0.33, 0.31 | 11.49, 11.77, 9.90 | 5.89, 6.67, 5.48 |
| `sort` | 0.53, 0.57, 0.60 | 2.78, 2.90, 2.51 | 3.14, 4.30, 3.24 |
| `gzip` | 0.59, 0.62, 0.70 | 1.28, 0.98, 1.06 | 0.97, 1.39, 1.18 |
| `samtools` | 1.10, 1.09, 1.10 | 1.64, 1.63, 1.60 | 1.51, 1.83, 1.85 |
| `bcftools` | 0.43, 0.51, 0.45 | 0.76, 0.58, 0.73 | 0.62, 0.71, 0.78 |
| `sqlite_load` | 0.23, 0.26, 0.27 | 1.02, 1.17, 1.22 | 1.32, 1.16, 1.35 |
| `sqlite_query` | 0.07, 0.07, 0.08 | 9.40, 14.27, 6.79 | 2.94, 3.24, 2.51 |

Four more alternating runs of `sort` took 2.2 to 2.7 s before and 2.1 to 2.7 s after.

## Misses

`awk` and `sed` over a new file should take 1.5 times as long as over an old one, and take about 5 to 6 times in the median. Their reads were already prefetched: `mawk` makes 9,500 reads
of 39 MB, each an upcall. The static link should take 3 times its local time, and takes 18 times, with 28,000 reads. Its profile has no dominant function.
