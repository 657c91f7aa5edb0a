# Cached directory entries

## Problem

A path costs a `GETATTR` and a `LOOKUP` per component. Entry timeouts were [built](kernel-cache.md) and [deleted](bugs/kernel-name-cache.md) once, because mutations then reached the daemon without a lookup of their operands.

## Design

The reply to a caller's `LOOKUP` of a directory has a timeout of 400 ms, once callers have passed through that dentry four times. With three, as in the figures below, `rm -r` had to cancel the timeout of every directory. The `GETATTR` that precedes each use of a name waits
until the client's grant confirms the child's name and permissions, or the timeout is gone.

A timeout starts when its caller next runs, so it has no known end until that thread has installed the reply. The thread's next `GETATTR` or `LOOKUP` proves that, and nearly always follows at once.
Otherwise the reply must be written, the thread must have slept or run for 1 ms since, and its kernel stack must show no lookup.

| Choice | Instead of | Reason |
| --- | --- | --- |
| Callers get the timeouts | A thread of the daemon that refreshes them every 300 ms (b41adae6) | Each refresh cost three upcalls and three thread switches. It covered 128 names, each after 600 ms of use, and paused callers for up to 2 ms |
| A thread of the daemon cancels a timeout with another lookup | Waiting for its end, with 100 ms timeouts | Each rename of a busy directory would stall its parent's callers, and a local one would hold the rename lock meanwhile. The wait remains for a cancellation that fails |
| It forces that lookup with `ESTALE` | `open_by_handle_at`, which also ends a timeout | Only the arrival of the `LOOKUP` proves the effect |
| A `DentryWalker` cancels only the names that it changes | All timeouts of the mount (b41adae6) | Each remote move of a directory emptied the cache |
| A child in another partition loses its timeout before its lease | Renewing that lease | Paths through the parent would keep every child's partition in use |

Attribute timeouts for the inner directories of a path were considered again, with one `GETATTR` at its start that confirms them all. A call that starts in such a directory has no
upcall, and the daemon learns of a `chdir` or an `O_PATH` descriptor only by reading `/proc` in every call. That was not built, so a path still costs one upcall per directory.

## What a missing lookup hides

| Call | Hazard | Rule |
| --- | --- | --- |
| Any, if the kernel checks no ACLs | Nothing applies the ACL of the parent. A tester (a model) found this | Such a parent has no timeouts, also in a sealed tree |
| `chmod` | The inode has an old owner | Other permissions end the timeout too |
| `rmdir`, `rename` | The daemon takes the operand from an earlier call's lookup | A timeout that is newer than the thread's lookup names the operand |
| `rename` | The timeout follows the dentry | It is cancelled before the commit |
| `rename` after another client's equal rename | Source and target are one inode, so the call returns 0 | The target gets an alias, if the source was cached after the thread's last `GETATTR` |
| `rename` onto a new file | A false `ENOTDIR` | The kernel repeats the call, if a timeout in the source's directory ended during it, and that name has lost its grant |

These rules need thread ids, so a caller without one turns the cache off. A successor daemon inherits the timeouts as unconfirmed.

## Gain

One thread at depth 9, with three servers, at a load average near 60 on 32 cores. One run of 2.5 s each. The times of the two builds also differ by other changes.

| | 42d504e | Cached entries |
| --- | --- | --- |
| `stat`: upcalls; µs | 19.0; 480 | 11.0; 384 |
| Create, write, close and rename: upcalls; ms | 63.0; 14.9 | 39.8; 10.0 |

The move of the timeouts from the daemon's thread to the callers changed these counts of `LOOKUP`s. The tree had 2,688 entries, and the load average was 50 to 90. One run each.

| | b41adae6 | Callers get the timeouts |
| --- | --- | --- |
| `ls -lRA` | 10,490 | 2,703 to 3,236 |
| `git status` | 8,310 to 9,008 | 3,519 |
| `du -a` | 3,048 | 2,688 |
| `mix` on 40 mounts, per `GETATTR` | 0.76 | 0.21 |

On an idle 32-core machine, in three alternating runs. The builds differ by other changes too. The tools ran on a tree of about 500 files, and each peer ran beside one of the builds.

| | fc6b0c90 | 5330b27d | Peer |
| --- | --- | --- | --- |
| `mix`, 4 mounts, 64 clients, operations/s | 11,900 to 13,600 | 13,200 to 15,100 | GlusterFS 4,500 to 5,800; MooseFS 30,600 to 31,100 |
| `mix` on 40 mounts, daemon µs per operation | 1,059 to 1,260 | 903 to 1,077 | |
| `ls -lR`, ms | 258 to 268 | 265 to 321 | GlusterFS 77 to 88 |
| `du`, ms | 83 to 110 | 90 to 99 | GlusterFS 64 to 74 |
| `git status`, ms | 205 to 441 | 166 to 300 | GlusterFS 435 to 562 |
| `cp -a`, ms | 1,440 to 1,620 | 2,040 to 2,240 | GlusterFS 4,170 to 4,620 |
| `import numpy, pandas`, ms | 1,510 to 1,760 | 1,520 to 1,770 | Local disk 320 to 380 |

The loss of `cp -a` is not traced: it sends no more upcalls or requests than before. [Polling](daemon-polling.md#one-caller-that-the-cache-answers) changed after these runs.
Three quarters of the upcalls of `mix` and of `ls -lR` are now `GETATTR`s.

## The first listing after `tar x`

`tar` sets the mode of each file and directory. The next `ls -lR` then took twice as long as at 42d504e, for two reasons.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| One cancelled timeout kept a name uncached for a second | Only a second cancellation within a second does | 1,472 `LOOKUP`s instead of 3,869, for 612 entries |
| Each file's first `LOOKUP` waited while another thread looked for `tar` in `/proc` | The event loop first checks whether that thread exists | Not timed alone. These waits took 0.1 to 0.4 s on a loaded machine |

Together they took the listing of 300 files from 274–326 ms to 155–266, on two idle machines of one type. In the later runs `cp -a` was as fast as at 42d504e.
`ls -l` still walks each path twice, because it asks for the [ACL](acls.md#the-default). `EOPNOTSUPP` would stop that, and would hide the ACLs of later files.

## Checks

`MountEntryCacheTest` stops the daemon at random points, and restarts it. With the planted bug `outdated-entry-is-kept`, its four tests of remote changes failed.
The three rules for races within one `rmdir` or `rename` have no test that forces their window.

## Removal

The mechanism was [deleted](bugs/entry-timeout-deadlock.md) after 34beb6b2, which holds its code.
