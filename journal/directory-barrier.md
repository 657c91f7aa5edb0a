# The writer barrier of a directory

## Problem

Workflow managers publish `run.tmp/` as `run/`. The barrier of a rename covered only its operand, so another client could publish a directory
while a file below it had unstored or lost writes. `KnownIssueUnstoredWritesTest` showed that without any race.

The rule to reach: if a file is below the directory throughout the call, the rename follows every write to it that returned before the call,
or it fails. A file that an overlapping call moves in or out needs nothing, because the two calls commute and that call has its own barrier.

## Options

| Option | Cost | Why not |
| --- | --- | --- |
| Count the registrations of each subtree in its ancestors | A commit per ancestor for each created file | Every publication would write the root |
| Register a client once per directory chain, with a lease | A callback to each client that ever wrote below | A directory move changes the chains, and a crashed client's files are not identified |
| Call back every registered client of the cluster | 4,000 callbacks per rename | One dead host would delay all directory renames by 10 s, and marks would still need a search |
| Only scan: list the written files of all partitions, and read upward | A request per partition | Any down partition would stop all directory renames, also of an empty directory |
| Only walk the subtree | A request per 2,048 entries | Hours for a billion files, and no end while the subtree changes |
| Walk, and scan once that is cheaper or the walk cannot finish | At most about twice the cheaper one | Chosen |

The rejected options were estimated, and not built.

## Why each search is exact

**A single walk is not.** The first design read each directory once, and relied on the barrier of any concurrent move. That has a hole. A
move of a file within the subtree passes its barrier, the file is then written, and the move commits between the walk's reads of its target and
its source. The walk now confirms every directory's `entry_version` in a second round, so its tree existed at one instant between the rounds. A
subtree that one request covers needs no confirmation. `FileThatMovesBetweenTwoReadsOfTheWalkIsFound` is that schedule.

**Intents.** A rename that has returned may still be an intent in its target's partition. Waiting for intents would put the walk in the lock
queues of hot directories. It reports a change instead, makes the leader log its pending resolutions, and tries once more after 2 ms.

**The scan** reads the files' links and their ancestors' links twice, and accepts a path on which both readings agree. A file that is absent
from a later listing has stored everything. A file that keeps moving through four readings is flushed wherever it is. If that flush is refused,
the search starts again, so that an unrelated file never fails a rename. A refused file cannot move, and neither can its ancestors.

**New partitions.** A leader's map can lack a partition. The scan therefore continues until the control group confirms that a partition does not exist.

## Cost

Three servers on one idle 32-core machine, before and after this change alone, alternately, three runs each. No file had a writer. Medians, with ranges.

| Workload | Before | After |
| --- | --- | --- |
| `bench mix --seconds 6`, operations/s | 74,600 (74,400 to 76,100) | 78,300 (74,600 to 79,400) |
| `bench rename-directories`, renames/s | 14,020 (13,940 to 14,180) | 13,240 (13,070 to 13,480) |
| `bench rename-race`, renames/s | 22,600 (21,700 to 22,900) | 21,200 (20,400 to 23,700) |
| Its p99, ms | 514 (490 to 514) | 503 (392 to 564) |
| `rename` through a mount, empty directory, ms | 2.0 (1.8 to 2.6) | 1.9 (1.0 to 2.1) |
| 100 files in 11 directories | 2.2 (2.2 to 2.4) | 2.9 (2.4 to 3.4) |
| 10,000 files in 110 directories | 2.9 (2.6 to 3.1) | 4.6 (4.1 to 6.1) |
| 100,000 files in 1,100 directories | 2.9 (2.5 to 3.6) | 6.5 (6.0 to 9.2) |

Each run of the last four rows is the median of 21 renames. A scan with tens of thousands of written files, and one over hundreds of partitions,
are not measured. Its requests grow with both, and each shard runs at most one scan at a time.

## What became slower or stricter

- A rename waits for a down partition that holds a part of its subtree.
- One abandoned file fails the rename of every directory above it, until it is removed, truncated or accepted.
