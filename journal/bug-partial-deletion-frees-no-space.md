# Deleting some small files frees no space on a full disk

**Found by** an independent tester (a model), after the fix in [bug-full-disk-space.md](bug-full-disk-space.md).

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

Still open: a disk that was full before the ballast could grow, or a program that takes each byte that the ballast releases.

## What would fix the rest

Not tried. Each compaction needs an output that fits in the free space.

- Below level 0, compact a few adjacent tables at a time, chosen by their sizes.
- Key ranges alone do not bound a compaction of level 0. Its tables overlap, each can have the size of a memtable (64 MiB), and RocksDB takes every
  overlapping one whole. They would have to be smaller, or be moved down before the disk fills.
- Increase the delay after each cancellation. That only reduces the wasted writes.

## Tests

`LargeStoreFullDiskTest` shows the fix. `KnownIssueStoreCompactionSpaceTest` erases half of a store of 24 MiB. With 12 MiB free, two compactions are canceled and the store does not shrink.
With 32 MiB free it shrinks. `StoreCompactionSpaceTest` is the control: it erases every value, and 12 MiB suffice.
