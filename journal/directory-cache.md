# The kernel caches the directories inside a path

## The problem

A `stat` at depth 9 took 19 upcalls, or 28 for a user who owns nothing, a publication 64, and `import numpy` 7,512. Three quarters of the daemon's samples were in the device and in wake-ups.
A file system that does nothing was as slow at `stat`: 1,200 µs against 1,220, on 4 loaded virtual CPUs. So only fewer or cheaper upcalls could help.

Two earlier caches ([one](kernel-cache.md), [two](cached-entries.md)) were deleted. They had four hazards:

| Hazard | Meaning |
| --- | --- |
| Late | A timeout starts when its caller next runs, which the daemon cannot know |
| Wait | The daemon waited for that start, and deadlocked |
| Operand | `rmdir` and `rename` come without a `LOOKUP` |
| Owner | The inode keeps an old owner or ACL |

## Options

Measured with that null file system, before the product code.

| Variant | `stat`: upcalls, µs | Result |
| --- | --- | --- |
| No `default_permissions` | 10, 650 | `..` sends no upcall, so it reaches an old parent. Capabilities are lost |
| That, with entry timeouts | 2, 140 | Also Late, Wait and Operand |
| Attribute timeouts alone | 10, 620 | Late: `stat(".")` and `..` send no upcall |
| Entry timeouts alone | 11, 720 | Wait, Operand and Owner |
| Both, bounded by the lease | 2, 150 | Late, Operand and Owner |
| `INC_EPOCH` | | Detached an inner mount, and left attributes valid |
| `EXPIRE_ONLY` | | Waited 400 ms for the parent's lock, so it can deadlock. `open_by_handle_at` took 0.1 ms |
| Readers on cloned descriptors | 19, 1,300 | No gain for one caller |
| FUSE over io_uring | 19, 165 to 517 | Absent from Linux 6.1. In 20 kills of the daemon, 3 calls failed and 3 stalled, so it breaks the takeover |
| A preload library | 0 or 1 | Programs must opt in, and `open` still takes 300 µs |
| **Both timeouts, but none for a directory in which a walk can start** | 3, 201 | Chosen. [The manual](../docs/directory-cache.md) has its rules |

The first `GETATTR` of each walk is the point at which the daemon checks the cache, so no answer depends on when a timeout starts.

## What the prototype got wrong

| In the prototype | Now |
| --- | --- |
| A `chdir` or `O_PATH` cancelled every entry on its path, to see where it ends. One `chdir` per 10 `stat` calls gave 18 upcalls per call | It invalidates only attributes, one step ahead of the walk. The next caller's `GETATTR` restores those. 4.7 upcalls per call |
| A successor took every inherited directory for a start directory, and stayed at 11 upcalls | Start directories and unfinished walks are in the saved state. 3 upcalls |
| The event loop read `/proc/TID/syscall` of threads that had sent no upcall. That waits for an `execve`, which waits for the `FLUSH` of a close-on-exec descriptor. Found by reading the kernel's locks | A worker reads it |
| The installing thread's lookups were served as a caller's. One that followed a remote move unhashed the old dentry and detached a mount in it. Two existing tests showed that, with a threshold of one lookup | It gets the present node or `EINTR` |
| An entry could get a timeout again 1 s into its own `rename`. The kernel would have carried that to the new name, unknown to the daemon | The handler reserves its entries |
| The target of `RENAME_EXCHANGE` was assumed to be looked up. The kernel does not force that | Both operands have the same rule |
| A cached source that was removed, and a later file at the target, gave a false `ENOTDIR` | The permission check of the source's parent answers `ESTALE`, and that parent gets no timeout until the call ends |
| After a cut-off, late timeouts lasted until the next upcall | A timer invalidates them at the end of the lease |

## Measurements

One mount, three local servers on tmpfs, depth 9, Linux 7.3. The host had a load of over 100 on 32 cores, so only the counts are reliable.

| Call | Upcalls without, with the cache | Daemon µs | Daemon wake-ups |
| --- | --- | --- | --- |
| `stat` | 19, 3.0 | 164, 48 | 19, 3.0 |
| `stat` by a user who owns nothing | 28, 4.0 | 248, 48 | 28, 4.1 |
| `stat` with a `chdir` per 10 | 20.7, 4.7 | 155, 96 | 21, 4.8 |
| 75 `stat`/s | 19, 4.3 | 378, 228 | 20, 5.9 |
| Publication | 64, 15.1 | 1,165, 986 | 67, 18 |
| 5 publications/s | 64, 25.5 | 2,315, 2,017 | 77, 42 |
| A publication every 2 s | 64, 53.5 | 6,304, 6,608 | 147, 138 |
| `mix`, 8 mounts at 75 operations/s | 26.9, 14.1 | 951, 729 | |
| `ls -lR` of `/usr/include`, per entry | 26.4, 10.1 | 217, 258 | 27, 11.5 |

Each is one run. Installing entries in batches every 100 ms gave 15.0 upcalls for `ls -lR`, and keeping the installer's clone of the mount between nodes 10.1.
A threshold of 3 lookups instead of 8 gave 13.8 for `mix`, which is no gain: 9 of them renew attribute timeouts.

The profile of a publication with the cache is flat: 30% in wake-ups, and no function of the daemon above 1%. At low rates, most other wake-ups are the pings and timers of its connections.

`cached-path` caught each planted bug within 20 s, and passed 45 s of pauses, cut-offs and takeovers with hour-long attribute timeouts.

## Names alone

Start directories without an upcall are a hazard only for attribute timeouts. These attempts to close it failed on paper:

| Idea | Why it fails |
| --- | --- |
| Only a thread of the daemon starts an attribute timeout | That thread can be preempted too, and a stopped daemon cannot check how late it was |
| The reaper invalidates for a stopped daemon | A frozen control group stops both |
| Cached directories get node ids that no foreign handle has | That handle would then create a second inode |
| A directory stays a start directory until the kernel forgets it | It closes `/proc/PID/fd`, but not the handle |

So `--cache-directory-names` grants no attribute timeout. Every step of every walk then sends a `GETATTR`, which confirms the cached names in that directory, wherever the walk has begun.
It tracks no start directory, and reads `/proc` only when an operand is in doubt. A `stat` at depth 9 takes 11 upcalls, or 20 for a user who owns nothing, and a publication 40.
That is half of the saving in upcalls, but [about two thirds of that in CPU time](daemon-cpu.md), because a `LOOKUP` costs more than a `GETATTR`.

Its first run of the mount tests found [a false `ESTALE`](bugs/cached-rmdir-gives-estale.md), which both levels had.

## What remains

- **A user who owns nothing takes 4 upcalls, not 3.** `fuse_perm_getattr` forgets the ACLs of the start directory before its `GETATTR`, so a `GETXATTR` follows. A `LOOKUP` as the first upcall forgets them too.
  Reporting a mode without group bits would avoid it, but the inode is shared with the group's members. A timeout for the file's attributes would save another upcall, and brings Late back for `fstat`.
- **Low rates gain less,** because attribute timeouts end with the lease. Hour-long timeouts are correct for every known start directory, and `late-attribute-timeouts` tests that. They would widen the next item from a preempted caller to any stopped daemon, and [saved only 2%](daemon-cpu.md#options).
- **Start directories without an upcall.** `fuse_get_dentry` sends nothing for an inode that the kernel has, and neither does `O_PATH` on a link in `/proc`. Keeping every directory that was ever open as a start directory would close the second case, and lose the attribute timeouts after each `find`.
  Nothing closes the first. This is why `--cache-directories` cannot be the default. `--cache-directory-names` is off only because no independent tester has tried it, and because of the next item.
- The simulator's kernel model has no directory inodes, so it does not run this code. `RmdirModelTest` models one entry instead, and the black-box scenario `cached-path` runs the real kernel.

## Checks

| Check | Result |
| --- | --- |
| About 380 existing mount tests, with a threshold of one lookup | `RenameAndChmodOfADirectoryCauseNoLockTimeout` cannot run that way: the installer consumes the read of `/proc` that it blocks |
| Nine tests of the cache and its operands on Debian's Linux 6.1, under emulation | Pass. They count only lookups there |
| `MountCachedOperandTest` without the rules of `CallerHistory` | The equal renames and the false `ENOTDIR` fail. The other two pass, because the `DentryTable` has the same node unless another thread's lookup intervenes |
| The black-box test's mount workload, 180 s for each level, with paused, frozen and cut-off daemons and takeovers | No violation. With names, 83,000 steps passed cached entries and 181 operands were cached. With attributes, 82,000 and 354, and 10,400 attribute timeouts |
| 119 reproduction scripts of earlier bugs, for each level, with a threshold of two lookups | 97 pass, of which 43 and 44 passed a cached entry. 4 show their bug without the cache too. The set-up of 18 fails, in 11 also without the cache, and in 7 because they need a build directory |
| `RemoteMoveAppliesAtOnceAfterAWalk`, if a recall keeps the result of the parent's last check | Fails |
| All 871 mount and takeover tests, for each level, with a threshold of one lookup | Pass, except that a count of page updates was one short once |
