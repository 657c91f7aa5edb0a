# What a lock fences and stores

## Problem

A lock usually guards something other than its own file: a journal, a directory of outputs, a mapped table. 42d504e tried to find the processes that
held each lock, through `/proc`, and fenced or stored only their changes. Testers kept finding holders that it missed: a child under another uid,
the receiver of a descriptor, a caller in another PID namespace, a child's own mapping. Each miss stored a write under an expired lock, or let the next
holder read old bytes. The library fenced only the locked file.

No such search can be complete, because a process may take a lock on behalf of any other and tell it through a pipe.

## Options

| Option | Result |
| --- | --- |
| Find more kinds of holder | Incomplete by the argument above. The code is in 42d504e (`lock_holders`, `CallerResolver`) |
| Fence by uid | Misses a holder's `sudo` child. Not built |
| Fence the whole client, and expire a lock when its lease ends | Any outage of 15 s would fail every job on a mount that has one lock. Kept only below feature version 5 |
| Fence the whole client, and expire a lock only on conflict | Chosen |

The fence is now one sequence number per change, which orders it against unlock requests. A change is sent only while every lock whose unlock it
precedes is confirmed. Pages have no known age, so a write-back takes the number of the oldest unlock in progress.

A lapsed lease is soft state of the leader, so the log format is unchanged. Dead clients would keep their leases for ever, so those also end after 5,760 periods,
beyond 4,096 per partition, or when they have no lock left.

## Why an expiry fails other users

Compare two executions on a mount that was paused until another client took its lock. In the first, a service of another user writes a file for the holder, which has asked it through a pipe.
In the second, that service writes the same file for itself. The daemon gets the same upcalls in both, and `/proc` need not differ: the request may have been read, and the pipe closed, before the pause.
The first write must never be applied, so neither can be. Delaying it only postpones the error, and killing the holder does not stop the service.

The remaining choice is never to expire a lock. A paused host cannot be told from a crashed one, so each crash would then block the lock until an operator intervenes.

## What failed

- An unlock once dropped the holder's pages of other files, which also made its next lock read current bytes. Dropping the pages of every process would
  [corrupt unrelated direct I/O](bugs/unlock-corrupts-detached-job.md), so an unlock now only writes back. A mapped counter under a separate lock file would then lose increments,
  so a grant drops the writable pages of each file that has changed (`MappedCounterUnderASeparateLockFileLosesNoIncrement`).
- The unlock of an expired lock first waited for all buffers, and hung behind a blocked upload. Those writes are refused anyway, so it waits only for the write-backs.
- Exempting a refused write-back from blocking publication, if its own file's lock had expired, published a file without the store of a process that held no lock
  (`StoreThatAReadersExpiredLockRefusesBlocksPublication`). It was undone.

## Checks

`tetherfs_simulator --planted-bug NAME --seeds 400 --expect-violations 3` stops at the third violation.

| Planted bug | Failing seeds |
| --- | --- |
| `lock-expires-without-conflict` | 2, 3, 5 |
| `unlock-skips-other-files` | 2, 3, 5 |
| `only-locked-file-fenced` | 5, 46, 53 |

## Cost

A store to a mapping sends no upcall, so an unlock cannot know which mapped files are modified, and must ask the kernel about each. `syncfs` would need one call, but
it does not wait for the write-backs. Dropping clean pages would stop the checks until the next fault, at the risk described above. Unlocking N mapped files one after
another therefore takes quadratic time. Concurrent unlocks, as at an exit, share their passes.

The first version opened each file twice, on a thread of its own: 14 upcalls per file and unlock. `WriteBackBatcher` now checks all files on one thread, which keeps them open for 500 ms
on a clone of the mount. A batch that takes over 200 ms falls back to the first version, so one blocked inode delays no other for longer.

These are medians of 21 exclusive unlocks in milliseconds, and in parentheses the daemon's `write` calls per pair of lock and unlock. The mapped files were clean, and the load average was about 80 on 32 cores. One run each.

| Mapped files | 42d504e, which skips them | First version | Batched |
| --- | --- | --- | --- |
| 0 | 1.7 (2) | 4.3 (2) | 1.0 (2) |
| 10 | 3.6 (3) | 16.3 (155) | 1.1 (4) |
| 100 | 0.9 (6) | 72 (1,415) | 2.9 (13) |
| 400 | 1.0 (16) | 283 (5,646) | 5.5 (41) |

A grant also waits while a mapped file's partition is down, even for a lock in another partition. The lock may guard that file, and a load from its mapping sends no upcall. Dropping the pages instead
would wait for the same partition if one is modified or being read, and could discard a direct read into them.
A file counts only once a page fill has its registration. Before, a first fault that waited for a down partition blocked every lock of the mount.

## A fence without a lock

The black-box test once reported a `kLockLost` that no lock of its history explained. That history was not kept, and the code has two such paths.

- All checkers shared their clients, so a lock of one history fenced the calls of the others. Each history with locks now has its clients to itself. The checker is unchanged.
- The fence began when the partition stored a lock. A request that had timed out could therefore fence its client, until its reversal. It now begins when the caller
  receives the grant (`ExpiryOfAGrantThatNoCallerReceivedFencesNothing`).

## Read-ahead under a separate lock file

A tester (a model) lost 3 of 48 increments with `pread` and `pwrite`: a sequential reader kept its extents across a grant, because only files with pages were revalidated.
Every grant now ends the use of all such extents, through one counter.
