# Deleting some small files frees no space on a full disk

Open. **Found by** an independent tester (a model), after the fix in [bug-full-disk-space.md](bug-full-disk-space.md).

Each store held 200 MiB of files of 32 KiB, and another program left 16 MiB free. Every second file was deleted. After 30 orphan grace
periods each store still had 202 MiB, and a create failed with `ENOSPC` (2 of 2 runs). Deleting all files shrank the stores to 1 MiB.

## Cause

`SpaceReclaimer::try_compact_database` compacts the whole key range. RocksDB removes a compaction's input files only when all of its output is
written. Below 8 MiB of free space the compaction is canceled, and its output is discarded. The next attempt has the same input.

Automatic compactions are off meanwhile, so tables accumulate. The tester counted 228 after 100 s of renames.

## What would fix it

Not tried. Each compaction needs an output that fits in the free space.

- Below level 0, compact a few adjacent tables at a time, chosen by their sizes.
- Key ranges alone do not bound a compaction of level 0. Its tables overlap, each can have the size of a memtable (64 MiB), and RocksDB takes every
  overlapping one whole. They would have to be smaller, or be moved down before the disk fills.
- Increase the delay after each cancellation. That only reduces the wasted writes.

## Tests

`KnownIssueStoreCompactionSpaceTest` erases half of a store of 24 MiB. With 12 MiB free, two compactions are canceled and the store does not shrink.
With 32 MiB free it shrinks. `StoreCompactionSpaceTest` is the control: it erases every value, and 12 MiB suffice.
