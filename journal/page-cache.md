# A cache of packed pages that hold their own changes

Unless noted, figures are for `bench mix --clients 256` by handle on 3 servers of one event loop, on a 32-core AMD EPYC VM. CPU is
summed over the servers.

[store-hot-path.md](store-hot-path.md) has since replaced the copying flush and the row table, and bounded the memory.

## Problem

In a profile of 134 µs per operation on a loaded machine, applying entries took 27 µs, the leader's reads 8 µs and the store's write
thread 12 µs. Nearly all of it was waiting for memory. A read followed five pointers, a write also searched a `std::map` of changes,
and every megabyte of changes went through RocksDB's skip list. A cache miss blocked the loop.

## Design

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| Unit of caching | A page: every cell of a row within a column range, in one allocation. It also answers for absent names | A hash table of cells, which needs a second structure for listings |
| Where changes live | In the page, as a state per cell. The page is pinned until its flush is visible, so a miss reads RocksDB alone | |
| When to flush | At 8 MiB of changed pages per group, or when the log must be compacted | Ingesting table files: one file and sync per group and flush |
| Misses | A separate function lists the rows of a request or command, and the caller waits while other threads read them | Running the operation and aborting it at a miss: that finds one miss per run, and a batch has 4,096 handles |

Correctness never depends on that list. A row that it omits, or that is evicted again, is read with a blocking call. A background
read can be overtaken by a change, its flush and its eviction, so its result is dropped if a later flush has become visible.

Serials now skip with the time, so a new number may have been used before, and each create would read the store on every replica.
After 8 free probes, one scan finds the end of the free run.

## Results

Medians and ranges of three 5 s runs with 500,000 files on an otherwise idle machine, at commits 8699e41 and f744729:

| | µs per operation | Operations/s | p99, ms | Peak memory of a server, MiB |
| --- | --- | --- | --- | --- |
| Before | 123 (111 to 131) | 34,700 | 28 | 383 |
| Pages and background reads | 81 (79 to 88) | 42,100 | 24 | 308 |
| And `MALLOC_CONF=thp:always` | 67 (59 to 70) | 52,100 | 19 | 453 |
| Before, `cache_mebibytes = 12` | 155 (135 to 176) | 25,700 | 40 | 160 |
| After, `cache_mebibytes = 12`, no huge pages | 140 (139 to 148) | 40,300 | 23 | 161 |

With pages alone, on the loaded machine, the three parts of the first profile fell from 48 to 20 µs. With the small cache, 1% of
the loads still blocked the loop (637 of 64,277), and a background load cost 50 to 80 µs, nearly all in RocksDB and its wake-up.
The memory beyond the budget was not attributed. RocksDB's write buffers, cached log entries and the history of listings lie
outside it. With 3 million files and `cache_mebibytes = 64`, a server peaked at 331 MiB, and its store took 46 bytes per file.
Runs this short pay for little compaction.

Copying a flush's changes blocks the loop. In one replay each on a loaded machine, flushes at 1, 2 and 4 MiB took a median of 0.9,
1.5 and 2.2 ms, so one at 8 MiB should take about 5. The other threads used 9.7, 8.7, 4.2 and, at 8 MiB, 1.2 µs per entry. Part
of that difference may be a compaction that the last run did not reach.

A server now sets that option itself, and limits jemalloc to a few arenas, each of which takes megabytes of huge pages. The limit
cut the extra memory from 141 to 31 MiB. It was measured only once, on a machine loaded three times over, where huge pages saved 5%
without the limit and 2% with it.

## What did not help

These ran on the loaded machine, where runs vary by 15%. None is on main.

| Change | Result |
| --- | --- |
| A chained table with linear hashing instead of Abseil's, for two dependent reads instead of four | 9.8 µs per replayed entry, before and after |
| Linking Protocol Buffers statically, and prefetching a page's slots | 9.0 µs in the replay, and no difference in a cluster. The `__tls_get_addr` calls that suggested the first were not in the apply path |
| Insertion hints for the memtable | 1.4 µs per entry on the write thread, before and after |
| A prefix filter for the memtable | Its search took 27% of a load, against 22% in another run without it |
| Huge pages only for the event loops, through a jemalloc arena of their own | A third of the memory became huge pages, with no gain |

## Why the records keep their format

The plan was a fixed layout for records and fewer cells per entry. After the change above, parsing and encoding object and entry
records is under a tenth of applying an entry, and the stored replies are 13 to 17%, about half of it one miss on the client's row.
The estimated gain is about 1 µs per operation. A new layout would have to wait for a replicated switch, so that digests agree
and a server can still go back, and both layouts would be read for ever. It was not built. The unchanged format was checked with
the released binary: snapshots in both directions, equal digests, and a downgrade.

## Tests

The model test now also starts background loads. Six defects were planted, one at a time, and each failed a test: keeping an
overtaken load, unpinning a page one flush early, not clipping a loaded page, replacing a cached page by a loaded one, merging a
pinned page, and omitting flushing rows from a table scan. Only a scripted test catches the first.
