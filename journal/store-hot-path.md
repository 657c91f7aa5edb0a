# The store's share of an operation

The budget was 10 µs per `mix --no-cache` operation for apply, the cache, flushes and RocksDB, summed over 3 servers of 4 event loops.
Unless noted, figures are single profiles with 256 clients on a loaded 32-core AMD EPYC VM, where runs vary by 15%.

## Problem

With 100,000 files the share was 21 µs: 12 for applying entries, 5 for the leader's reads and 4 on the write thread. About 6 were
waits for memory, 4 were Protocol Buffers, and the write thread mostly stored files that were about to be deleted. An operation causes
1.1 applied entries and about 5 first accesses to a row, each of which waited for memory three to seven times in sequence.

## The preload

10 million files had never finished. Nothing was superlinear. The benchmark created one project after another, and a project lies in
few partitions, so one of the 12 loops was busy. With `--paths`, each create also resolved its path and took a grant.

| Preload of 1 million files | Seconds |
| --- | --- |
| In the tree's order | 40 |
| Shuffled, through one client per thread, together with the first two changes below | 12 |
| The same with `--paths`, which now preloads by handle too | 29 |

The shuffle missed a small cache and rewrote the same key ranges in every compaction. Each partition now visits its directories in
the order of their ids, which took a preload of 1.7 million files with a budget of 48 MiB from over 60 s to 21.

## Changes

| Change | Effect, µs per operation |
| --- | --- |
| A flush freezes its pages instead of copying them, so it can wait for 64 MiB or a full log | The write thread fell from 3.6 to nothing in a run of 8 s. Long runs are below |
| Direct encoders for the hot records, a table of 16-byte slots, and 8-byte column prefixes | The loops fell from 17.2 to 11.9, with ten times the files. The second profile lacks about 1.5 in the Protocol Buffers library |
| Eight commands are parsed together, and their rows fetched in parallel | Preparing entries fell from 2.4 to 1.4 |
| Followers apply 64 entries at a time; fewer copies of content and of queue pages | 13.9 to 12.4, in alternating runs |
| Undo records are appended, and indexed in sorted runs | In a directory of a million entries, the `std::map` was 45% of applying a create. The history no longer shows in the profile |

A frozen page is read by the write thread in place, and the loop changes a copy. The loop does no work per page at either end of a
flush: a page's cells are marked clean when it next changes. The first version freed the replaced pages on the loop, and the longest
64 entries of a replayed `hot-directory` preload took 4.5 to 6.2 ms. With that on the write thread, they took 1.0 and 1.5 ms in two
passes, and an unexplained 9.2 ms in a third.

The page of a deleted object now leaves the cache at once if it was never flushed. An unlinked file still lives for the orphan grace
period, so a flush writes those of the last period, and the next one deletes them.

## Why records still have no fixed layout

The cost was in constructing messages, not in the encoding. `storage/wire_record.h` reads and writes the same bytes directly, and
decoding and encoding objects now take 0.6 µs together. A fixed layout could save only part of that. It would enlarge each record,
and so the waits for memory, and need a migration. With equal bytes, snapshots pass both ways between this code and release 0.1.0,
digests agree, and a downgrade works, which was checked with the released binary.

## Compaction

The first run with 10 million files, on an idle machine, spent 17 µs per operation in compactions. A throwaway program wrote the same
pattern of keys to RocksDB at a quarter of the scale, with all sizes divided by 4. CPU seconds of flushes and compactions:

| Options | Preload | 8 flushes of `mix` | 24 flushes | Bytes per file after the preload |
| --- | --- | --- | --- | --- |
| Files of 64 MiB | 10.1 | 10.6 | Unfinished | 53 |
| And no compaction for deletion markers | 10.7 | 6.1 | | 53 |
| Files of 8 MiB | 10.1 | 6.3 | 26.2 | 53 |
| And 8 files in level 0 (chosen) | 9.2 | | 14.1 | 53 |
| Files of 8 MiB, levels that grow 4-fold | 10.2 | | 26.2 | 53 |
| Files of 8 MiB, Zstandard in the last level | 14.2 | | 23.6 | 41 |

Each flush has dense deletion markers, which makes RocksDB push its files to the last level. Scans need that. With large files it
rewrote the whole store, and with small ones only the ranges of recent objects. That program had 6 partitions. With 24, those ranges
again touch most files of a store this small. Tolerating 8 times as many markers then saved 27%, but was not adopted, because some
scans still step over them on the loop.

Zstandard took 21 of 184 µs per operation with a cache of 96 MiB, in compactions and misses. The last level now uses LZ4 and has no
filter. That run fell to 143 µs, and the store grew from about 46 to 62 bytes per file.

## Memory

`cache_mebibytes` now also covers write buffers, log entries, grants and undo records. With 96 MiB, jemalloc reported 79 MiB
allocated, but 166 MiB were resident, 57 of them already in an idle server. Huge pages and their slow release caused that, so budgets
below 512 MiB do without them. The peak with 1.5 million files fell from 235 to 157 MiB, of which 27 are the program's files.

A miss costs about as much as a whole cached operation, and the old default of 1 GiB held under 3 million files on any machine. The
default now follows the machine's memory.

## Results with 10 million files

Single runs of `mix --no-cache --clients 256` on an idle machine at commit 4e917c8, with an orphan grace period of 10 s. In the second,
the namespace is 10 times the budget, and the table files were dropped from the kernel's page cache twice a second.

| `cache_mebibytes` | Preload; run, s | Operations/s | p99, ms | µs per operation | Of which flushes; compactions; misses | Peak memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| The default | 55; 60 | 116,000 | 9.7 | 103 | 3.4; 16; 0 | 3,404 |
| 300 | 52; 25 | 64,000 | 20 | 241 | 5.4; 42; 67 | 371 |

**The budget is missed.** The loops spent another 13 µs in the store, against 11 to 12 with 300,000 files, and compaction did not fall
in the second half of the run. `mix --paths` preloaded a million files in 4 s.

In these runs 40% of the renames crossed partitions, against 3% in small ones. The preload now creates directories fast enough to
count as a hot partition, whose new directories spill to others. The request rate is therefore now averaged over 30 s. With 100 clients and
1.2 million files, that took the share from 44% to 0%. It was not measured with 10 million.

## Not built

| Idea | Estimate |
| --- | --- |
| The leader applies its own command without parsing it again | 0.3 to 0.9 µs |
| Listings encoded without a message per entry | 0.8 µs |
| Flushes that write table files directly | 0.6 µs, and a sync per group |
| A log of 1 GiB, for a quarter of the flushes | 1 to 2 µs, and a restart four times as long |

## Tests

Three defects were planted, and each failed a test: changing a frozen page in place, dropping a released page during a flush, and
not closing the gap after an erased slot. `RecordEncodingTest` compares the direct encoders with the generated code.

One simulator seed in 3,000 then timed out. A restarted replica with an empty cache budget waited three times for the rows of every
entry, and won an election meanwhile. Rarer flushes had made its replay long. Entries now stop waiting for a cache that keeps nothing,
and a replica that is far behind in applying yields elections.
