# Cached directory entries

## Problem

A path costs a `GETATTR` and a `LOOKUP` per component. Entry timeouts were [built](kernel-cache.md) and [deleted](bugs/kernel-name-cache.md) once, because mutations then reached the daemon without a lookup of their operands.

## Design

Only a thread of the daemon gets timeouts, of 400 ms. The `GETATTR` that precedes each use of a name waits until the client's grant confirms the child's name and permissions, or the timeout is gone.

| Choice | Instead of | Reason |
| --- | --- | --- |
| The thread cancels a timeout with another lookup | Waiting for its end, with 100 ms timeouts | Each rename of a busy directory would stall its parent's callers, and a local one would hold the rename lock meanwhile. The wait remains for a cancellation that fails |
| It forces that lookup with `ESTALE` | `open_by_handle_at`, which also ends a timeout | Only the arrival of the `LOOKUP` proves the effect, and a refresh leaves no gap |
| Callers wait up to 2 ms during a first refresh | Nothing | Their own replies have no timeout, and would overwrite it |
| No timeout exists while a `DentryWalker` runs | Teaching it about timeouts | It needs a `LOOKUP` for each of its steps |

None of the alternatives was built.

## What a missing lookup hides

| Call | Hazard | Rule |
| --- | --- | --- |
| `chmod` | The inode has an old owner | Other permissions end the timeout too |
| `rmdir`, `rename` | The daemon takes the operand from an earlier call's lookup | A timeout that is newer than the thread's lookup names the operand |
| `rename` | The timeout follows the dentry | It is cancelled before the commit |
| `rename` after another client's equal rename | Source and target are one inode, so the call returns 0 | The target gets an alias, if the source was cached after the thread's last `GETATTR` |
| `rename` onto a new file | A false `ENOTDIR` | The kernel repeats the call, if a timeout ended during it |

These rules need thread ids, so a caller without one turns the cache off. A successor daemon inherits the timeouts as unconfirmed.

## Gain

One thread at depth 9, with three servers, at a load average near 60 on 32 cores. One run of 2.5 s each. The times of the two builds also differ by other changes.

| | 42d504e | Cached entries |
| --- | --- | --- |
| `stat`: upcalls; µs | 19.0; 480 | 11.0; 384 |
| Create, write, close and rename: upcalls; ms | 63.0; 14.9 | 39.8; 10.0 |

Caching starts after 600 ms of use, so a short burst such as one Python import gains little.

## Checks

`MountEntryCacheTest` stops the daemon at random points, and restarts it. With the planted bug `outdated-entry-is-kept`, its four tests of remote changes failed.
The three rules for races within one `rmdir` or `rename` have no test that forces their window.
