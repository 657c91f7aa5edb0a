# Deleting some small files frees no space on a full disk

**Found by** an independent tester (a model), after the fix in [full-disk-space.md](full-disk-space.md).

Each store held 200 MiB of files of 32 KiB, and another program left 16 MiB free. Every second file was deleted. After 30 orphan grace
periods each store still had 202 MiB, and a create failed with `ENOSPC` (2 of 2 runs). Deleting all files shrank the stores to 1 MiB.

## Cause

`SpaceReclaimer::try_compact_database` compacts the whole key range. RocksDB removes a compaction's input files only when all of its output is
written. Below 8 MiB of free space the compaction is canceled, and its output is discarded. The next attempt has the same input.

Automatic compactions are off meanwhile, so tables accumulate. The tester counted 228 after 100 s of renames.

## Fix

The space for compactions was only subtracted from the free space, so another program could take it. The ballast now holds it. A first version
kept the size of the tables, and failed its test: the flush of the memtables used that space. It now also keeps twice their size.
The tester's case passed in 3 of 3 runs. The ballast has up to 1 GiB more, and servers that share a disk each keep their own.

The test then failed in 4 of 6 runs for another cause: on a full disk the log kept every short segment as a spare file, 14 to 18 MiB with a
budget of 2 MiB. The budget now bounds them.
With repeated fills, it still failed in 12 of 24 runs, and in 2 the stores did not shrink: a fill takes the space that a compaction has
released from the ballast. That case is open, and the test now fills the disk once.

## Compacting in steps

The ballast does not help a disk that was full before it could grow. Key ranges do not bound a compaction, because RocksDB takes every
overlapping table of level 0 whole, and a table of deletions spans them all. After a cancellation, `IncrementalCompactor` therefore names the
input files: it moves the oldest tables of level 0 to the last level but one, cut at the boundaries of the last level's tables, and merges
those pieces one at a time. `CompactFiles` has no cancellation flag, so a write that lacks space fails with the status of a canceled
compaction. Random writes, range erasures, cancellations and reopenings agreed with a model in seven runs of a minute.

The cost is that such a table is written twice; not measured.

Still open: less free space than one table. Tables are immutable, so their live values need a second copy before any byte is freed. A program
that takes each byte that the ballast releases can keep it so. With repeated fills, too little space returned in 6 of 31 runs.

## Tests

`LargeStoreFullDiskTest`, `StoreCompactionSpaceTest`, and `KnownIssueLargeStoreFullDiskTest` for the open case.
