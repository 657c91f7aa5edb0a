# 2,000 racing renames through mounts

## Problem

2,000 threads on 20 mounts move directories among 32 parents, and every fourth thread moves those parents into each other. The targets are 1,500 answers/s, and 3 s for the longest.

Linux runs one such rename per mount at a time, so the rate is 20 divided by the time under that lock. The daemons also used 13 ms of CPU per answer, much of it in `/proc`.

## Changes

| Finding | Change |
| --- | --- |
| A rename checks three permissions under the lock. Each check of a moved parent waited 10 ms for a [move of its dentry](dentry-tree.md), which needs that lock | The check of the path is skipped once the caller's stack shows that its walks have ended |
| Each caller that waited for a move without a timeout read `/proc` every millisecond, and each such poll resumed all waiters | It polls four times a second, and reads nothing |
| The permissions of a parent that moves are not granted. The request for its attributes waits for the directory's transactions, under the lock | The daemon repeats the permissions that the inode got earlier in the call. The servers check them again |

On a loaded machine, the first two cut the daemons' CPU time to 4.4 ms per answer. The third showed no gain there, where one commit took 4 ms. The changes were not measured separately on a quiet machine.

| A quiet machine of 32 cores, three alternating runs | 9f3d77df | With the changes |
| --- | --- | --- |
| Answers/s | 692; 853; 866 | 1,933; 1,802; 1,780 |
| p99, s | 7.0; 6.2; 6.4 | 2.9; 3.1; 3.2 |
| Longest, s | 9.1; 8.1; 8.2 | 5.2; 5.8; 5.4 |
| Daemons' CPU per answer, ms | 14.5; 12.9; 12.7 | 3.4; 3.5; 3.8 |

The runs also showed [a wrong error](bugs/rename-of-moving-directory-not-empty.md), which the earlier code had too.

## What remains

**The longest rename misses its target.** One pass through a mount's queue of 100 callers takes about a second. A walk that starts in a moved parent first waits for the move of its dentry, which queues for the same lock.
By reading, two parents and an ancestor then make up to four passes. A rename without `..` in its paths need not wait for those moves, but `getcwd` after it would then give the old path. That was not built.
