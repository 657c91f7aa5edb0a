# A damaged table file that looked like a shorter store

## Problem

One flipped bit in the first block of a level's second table file made a scan return 9,136 of 40,000 keys with the status OK.
Row loads, snapshots and digests use that scan, so a replica could answer `ENOENT` for an existing name, or send a short snapshot.

The cause is in `MergingIterator` of RocksDB 7.8.3. To apply range deletions it returns a sentinel at the end of each file, and
`SkipNextDeleted` steps past the sentinel without looking at the child's status. A second defect resets the status when a range
deletion causes a new seek. Upstream fixed both by 8.5.2. The sentinels exist even if the store has no range deletion. Point reads
and, in this version, compactions do not use that code.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| A newer RocksDB | Debian 12 has none |
| A second iterator that ignores range deletions, kept ahead of the first | Doubles the cost of a cache miss, and misses a read error that occurs only once |
| Ignore range deletions in scans, and delete key by key | Removing a replica of 4 million files writes 8 million markers on the store's only write thread |
| Ignore them in scans, keep them to free space, and never write to a deleted range again | Constant work per deletion. Chosen |

Keys already carried a generation, but an abandoned snapshot and a deleted replica both left it to be used again. Each group now
reserves generations from a counter outside its own key range. The store keeps a prefix of its batches after a crash, so the
reservation needs no sync.

## Old stores, and going back

A generation of release 0.1.0 may hold cells that only a range deletion hides. Such a group is compacted once at start, if a table
file in its range has any range deletion. A manifest field records that this is done.

The operations guide promises that a server can return to the earlier release while the feature version is pinned, so the manifest
keeps version 1. That release drops the unknown field when it rewrites the manifest, which makes the next upgrade check again. It
counts generations in steps of 1 and this one in steps of 1,024, so they do not meet.

## Test

`StoreDamageTest` flips a bit every 23 bytes of three table files on two levels, so that it hits each data, index, filter,
properties and range deletion block and each footer. Every scan, point read and compaction must report damage or be complete.
Without the fix the scan returned 8 of 16 cells, for flips in the second file's first data block and further on in that file. One run
with a flip in every byte also passed.
