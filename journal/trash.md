# The trash

## Problem

Nothing undid `rm -r`, or a rename onto a result. An undo must not make a stale handle valid again, and must add no round trip or log entry to a publication.

## Where a removed object goes

| Option | Result |
| --- | --- |
| Rename it into a trash directory | Not built. Each removal would be a transaction with one hot directory, and the handle would stay valid |
| Keep the orphan, and link it again on restore | Not built. A handle that was stale would resolve again |
| **Keep the orphan, and copy it into a new object** | A removal writes two more cells in the partition that it already changes. A restore takes as long as a copy |

Moving the extents to the new object would be faster than a copy. Each chunk records its owner for fencing and deletion, so a race could delete restored data.

An entry is a cell in its object's row, plus a cell in an index. With the index cell alone and a count in the record, `fsck` could compare the two only in a partition
that does not change during its scan.

The entry belongs to the project of the *directory*. With that of the object, `rm -r` of a project would lose the names of files whose first link is elsewhere.

## Paths

An entry has the id of its directory, because no partition knows a path. The client reads the removed directories first, and then filters the other entries page by page. If an
ancestor is stale and unknown, it reads the directories again: an `rm -r` may be running.

A first design restored the newest version of each *path*. That can put a file from an old, private directory into a newer, public one of the same name. A directory now gets only its own entries.

## Resuming

Every object is built under a staging name and renamed, so an existing final name means a complete subtree, and no progress record is needed. Writing files under their final names inside
one staged top directory would save a rename each. A partial file that a later restore removes would then enter the trash as the newest version of its name.

## Suspending expiry

Reporting the objects as open needs no new mechanism, but an open orphan counts toward its quota, and a restore would then need the space twice. A hold is soft state in the leader instead.

## Purging at 90%

If each partition purged its own oldest entries, one with only recent trash would lose that while others kept week-old files. Partitions report their oldest entry with their usage, and the control
group's leader returns one cutoff. Freed space appears seconds later, so the cutoff advances in steps.

## Cost

`scripts/bench_projects.sh`, alternately, on an idle machine with 32 cores: 3 servers of 4 cores, library clients, and an orphan grace period of 1 s, so that the runs include collection.

| Workload | Files/s without trash | With trash | Server µs per operation without | With |
| --- | --- | --- | --- | --- |
| `publish`, 512 clients, which removes one output per publication | 12,944, 13,067, 13,132 | 13,463, 12,761, 13,711 | 214, 216, 214 | 209, 223, 207 |
| `rename-over`, 8 clients that replace one output | 527, 518, 518 | 540, 525, 599 | | |

The runs last 5 s, and so include neither expiry nor a store that has grown for a week. The cost is space: every replaced output stays for the retention period.

## What the tests found

The simulator found that the validation of snapshots refused the cell of a trash policy, so no replica could be rebuilt: 24 of 30 seeds.
It also found that a resumed restore left a staged file behind if it reached another link of that file first.

A tester (a model) found that a key limited to one project could list and purge an entry of another, for a file whose remaining link was in its own. The entry's project is now checked too.

A default ACL such as `user::r` made each staged file read-only, so a restore by its owner failed with `EACCES` at the first write. Staged files now get their mode back, as directories did.

Compaction took a trashed file for a deleted one and dropped its marks. If it was behind by more than the orphan grace period, the file's inline bytes and mostly overwritten chunks stayed
until the entry expired. It now compacts trashed files too.
