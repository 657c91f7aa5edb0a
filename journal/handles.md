# Handles: persistent identity, and reconnection on the server

## Problem

A client holds 50,000 handles and must keep using them when its server dies. Two hundred such
clients reach the replacement at once. If each handle costs a path walk at depth 30, 10 million
handles cost 300 million lookups. Worse, a walk finds whatever has the name *now*, and pipelines
replace files by rename all the time. Object numbers are also recycled millions of times an hour.

## Options

| Option | Cost of using a handle after failover | Can it reach another file? |
| --- | --- | --- |
| Volatile handle, recovered by name (NFSv4 permits this) | One lookup per component: 30 | Yes, after any rename-over |
| Handle that contains the parent | 1, but it breaks when the file moves | No, but it goes stale falsely |
| Persistent handle, open state reclaimed by each client in a grace period | 1, after all open state is resent | No |
| Persistent handle, no open state that a server needs | 1 | No |

These are counts, not measurements; only the last option was built. The first is ruled out by
correctness alone, and the second by the main job, which renames every output. The third makes the
failover time grow with the number of handles held.

## Choice

A handle is a file system id, an `ObjectId` and a checksum. The `ObjectId` is a partition and a
48-bit serial from one replicated counter. Records are stored under the low bits of the serial (the
number) and remember the high bits (the generation). One counter gives both, so there is no
per-number generation to keep after an object is freed, and no free list: the allocator skips live
numbers. In generation 0 every number is new, so it does not even read.

Open files are soft state. A report only postpones the collection of an orphan, and a new leader
waits one grace period before collecting anything. It serves at once.

The first idea for reports was to look up each reported id and remember only the orphans. At 200
million open files reported every 100 s that is 2 million cold reads a second, so the leader instead
keeps the ids in two sets that rotate each period, and reads nothing.

Resending every id to every partition would take up to 77,000 requests a second for 4,000 clients and 1,920 partitions. The leader
now stores each client's set, with a count per object, and a report lists the changes to a version of it. A client batches the
reports by server, which computes to 2,400 requests a second, and an unchanged set costs the leader one hash lookup. Neither rate was
measured. Each report still takes a read barrier, and the client still compares all its ids once per round. A leader that lacks
the base version or the memory says so, and gets all ids, which go into a new set or into the two rotating ones.

The collector counts the intervals it has slept instead of reading a clock. A leader that is paused
for a grace period hears no reports, and with a clock it would free open files when it resumed.

## Reconnection

Linux reconnects an exported directory by calling `get_parent` up to a cached ancestor and then
`get_name` at each level, which by default scans the parent
(`Documentation/filesystems/nfs/exporting.rst`). We need a path only for `resolve_paths`, so that
walk happens on a server and never on the way to using a handle.

Two layouts for the parent link were considered:

| | Link is (directory, version); the directory maps child to name | Link is (directory, name) |
| --- | --- | --- |
| Cells per file | 3 | 2 |
| Reads per level of `resolve_paths` | 2, in up to two partitions | 1 |
| Rename within one directory of an object from another partition | One log entry, but its ctime cannot change | A transaction; the ctime changes |

We chose the second. A temp file is created in its directory's partition, so the publishing rename is
one entry either way, and the third cell would be a third of the disk budget per file.

Links are read at different instants, so one walk can assemble a path that never existed
(`PathIsNeverAssembledFromDifferentInstants`). The walk is repeated until two collections agree on
every link version. The change time could not serve as that version: a directory's changes with
every entry, so a busy ancestor would never agree.
