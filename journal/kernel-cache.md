# What the kernel may cache

With the daemon's cache, a `stat` at depth 9 needs no request, but still 19 upcalls: a `GETATTR` and a `LOOKUP` per component.
A profile of the daemon under `mix` had 59% of its samples in the kernel, mostly switching and waking threads, and 14% in its own code.
So the number of upcalls is what matters.

The difficulty is in `fuse_time_to_jiffies`: a timeout is relative, and starts when the caller next runs. No deadline on the
daemon's replies bounds it.

## Three levels

`scripts/bench_kernel_cache.sh build/release/tetherfs 3`, with the servers' data on tmpfs, on a 32-core machine with a load average of
90 to 110. Each cell has three runs. Compare the levels within a run; an idle machine is much faster.

| `--kernel-cache` | `none` | `names` (chosen) | `attributes` |
| --- | --- | --- | --- |
| Upcalls per `stat` at depth 9 | 19 | 11 | 2 |
| `stat` at depth 1, µs | 142, 180, 126 | 144, 222, 121 | 142, 81, 107 |
| At depth 9 | 966, 1,081, 811 | 664, 669, 391 | 134, 99, 115 |
| At depth 30 | 2,747, 2,976, 2,283 | 2,024, 2,045, 1,404 | 183, 110, 130 |
| `mix`, 4 mounts, 64 threads, per second | 3,793, 4,262, 6,928 | 4,234, 4,732, 11,524 | 6,590, 6,525, 12,826 |
| `publish`, 64 threads, per second | 1,447, 1,480, 2,558 | 1,246, 1,559, 2,959 | 1,535, 1,799, 2,213 |
| Outdated answer if the daemon stops | No | No | Possible |

`publish` shows no consistent gain. The default is the fastest level whose answers do not depend on the daemon running.

## Names

The kernel checks a directory's permissions before it uses a name in it, and with a zero attribute timeout that is an upcall.
`EntryTimeouts` holds its reply until every name that may be live is confirmed by the cache or a server, or has expired. A stopped
daemon therefore stops its callers. Recalls are acknowledged at once, and the reader waits instead of the writer.

- A timeout lasts two ticks longer than its value, from when its caller is known to have run: its next upcall, a sleep, or 1 ms of CPU time. Only
  revalidations get one, because the kernel cannot sleep between their reply and the timeout's start. If a sleeping thread did not
  count as having run, one that waits for a lock of the held caller would block it for ever.
- Time is read from `CLOCK_MONOTONIC_COARSE`. The event loop's clock includes a suspension, and jiffies do not.
- Only a name that was looked up within the last second gets a timeout, and at most 128 per directory. It doubles from 20 to 320 ms
  while the name is in use, which left 1.3 lookups per `mix` operation. To end one early, the daemon opens the name and answers its own
  `GETATTR` with `ESTALE`. The kernel's repetition ignores timeouts, and unlike `FUSE_EXPIRE_ONLY` it takes no lock.
- A reply that waits for a permission refresh gets no timeout. The refresh sends a `GETATTR` for the root, which could wait for that
  timeout and deadlock. A review found this. `ChmodAndRenameOfACachedDirectoryCauseNoDeadlock` did not hit the race in six runs without the fix.
- A local rename takes the timeout along. It is made conditional on the source being the cached directory, and otherwise waits for
  the expiry. Always waiting would add up to 28 ms to the publication of each directory, under the mount's rename lock.
  A review found that another client could also change the target before the reply, so the target is confirmed again. No test
  reproduces that race.
- A rename does not look up a cached source, so the node is pinned and the target gets an alias, as in [mount.md](mount.md).
  The same omission hid that the caller held the rename lock, and [moves of dentries](dentry-tree.md) waited for it. With eight
  processes moving each other's directories, the longest call fell from 4.2 s to 0.6 s once that was recognized.

With the hold removed, `CachedNamesAndAttributesFollowAnotherMountAtOnce` failed, as did a since-removed test of a timeout that a local rename had moved.

## Attributes

A granted directory gets an attribute timeout that ends 80 ms before its lease. `notify_inval_inode` cancels it, and any reply in flight,
before a recall is acknowledged. Without that call the first test above fails. The difficulty is a timeout that starts late while the
daemon cannot cancel it.

| Case | Solution |
| --- | --- |
| The daemon is stopped or frozen, perhaps before writing a reply | A watchdog process would be frozen too. But signals act only on the return to user mode, and one `io_submit` runs many writes. `ExpiryGuard` sleeps in such a call, so the kernel invalidates before the thread stops, or when a timer signals it |
| The daemon is killed while a caller that has its reply is starved | Only a real-time thread of the daemon gets timeouts, by calling `stat` on the directory. It uses a detached copy of the mount, so `umount` succeeds |
| A virtual machine resumes after a pause | None. Calls can run before the tick that advances jiffies and before the guard. The window is estimated at 1 ms, and was not measured |

`names` is safe in the last case, so `attributes` stays off. An absolute expiry on a clock, in the FUSE protocol, would close it.

| Wrong guess | What happened |
| --- | --- |
| `io_submit` also continues after `SIGKILL`, as in the sources read | Linux 7.3 stopped after the interrupted read. A unit test found it, after 4d1f212 had made the level the default |
| The real-time thread can open directories by handle | Lookups rose 2.5 times, apparently because that ends the dentry's entry timeout. It uses paths |
| A directory that has been quiet for 20 ms has its attributes in the inode | A starved caller breaks that. `InstalledAttributes` counts finished requests instead |

Upcalls, from the `fuse:fuse_request_send` tracepoint, on a tree of 634 files:

| | `names` | `attributes` | Timeouts for all callers and for closed files (4d1f212) |
| --- | --- | --- | --- |
| `ls -lRA` | 3,809 | 1,877 | 1,513 |
| `du -a` | 2,293 | 1,805 | 816 |
| `import numpy, pandas` | 17,461 | 7,179 | 5,053 |
| One `mix` operation | 15 | 7 | |

## Requests

Server requests per call at depth 9 on three servers, renewals included, over the 100 files of `mount_request_count_test.cpp`. The
client prefetches a directory after a few misses.

| | 1e70493 | Now |
| --- | --- | --- |
| First `stat` | 21 | 0.11, and 0.13 at depth 30 |
| First open and read | 27 | 0.17 |
| Create, write, close and rename | 69 | 3.2 |
| A warm `import numpy, pandas`, in total | 61,227 | 27 to 32, and 27 after 65 idle seconds |

Those tests first ran on three servers, and failed in 1 of 45 runs at a load average of 100. The counters showed forwarded requests
and a new lease session, which discards the grants. They now use one server.

The daemon used to read a caller's groups from `/proc` for each lookup and open. The kernel has just checked the same permission, so
it now assumes the object's group, and reads `/proc` only after a miss or a refusal.
