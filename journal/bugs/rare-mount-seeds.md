# One mount seed in 200 failed

At `0f520aa9`, 10 of 2,000 fresh seeds and seed 446 failed. Each trace was compared with `fs/fuse/file.c` and `mm/filemap.c` of Debian's Linux 6.1 and 6.12.
The model was right in all of them.

| Seeds | Symptom | Cause | Repair |
| --- | --- | --- | --- |
| 27012189, 27012398 | Old bytes after a write through the page cache. In the second, a write-back stored them, which undid the write | The kernel copies into a page and unlocks it before it sends the `WRITE`. The page was evicted and refilled in between | Rule K11 |
| 27011423 | Zeros after such a write | The daemon's `statx` had lowered `i_size`, and reached `truncate_pagecache` only after the write | Rule K11 |
| 27012599 | Zeros during an `O_DIRECT` extension before Linux 6.6 | The daemon assumed that each write of a cached descriptor fills the padding | A `WRITE` with a lock owner is a direct write |
| 27010925, 27012413, 446 | Zeros for a reader in another PID namespace, without `cachestat` | A page whose `READ` was answered but not applied looked absent, and was evicted by force | After any forced eviction of a padded page, a growth waits 200 ms if such a reader exists |
| 27012525 | The same with `cachestat` | A forced eviction had begun before the reader's first `GETATTR` | The same |
| 27011080, 27012257 | An old size: another mount's buffered write survived an `ftruncate` | A `chmod` overtook the call after its `GETXATTR`, so rule K8 took it for the kernel's own truncation and skipped the barrier | An identified `ftruncate` always truncates |
| 27012385 | An `fsync` never returned | A `GETATTR` of a daemon thread confirmed its previous reply without waking the waiters | It wakes them |
| A later one | Zeros after a write through the page cache | The reader kept a refilled, padded page while it slept on the next one, which the writer had locked | A `READ` of the last page waits up to 80 ms for the upcall that follows a `GETXATTR`. With 200 ms, a `GETATTR` timed out first, and a page fault failed |
| Another | Zeros for a reader in another PID namespace | Its read began before a truncation, so it sent no `GETATTR` | Its `open` counts |
| 27020300 | `SIGBUS` for a store to bytes that the thread had just written through the page cache | The daemon's `statx` had lowered `i_size`, and was preempted until after the write. Its `truncate_pagecache` then waited for the page of a `READ`, which waited for that `statx` | A lowering and such a write exclude each other: the write's `GETXATTR` waits for the `statx` to return, and no lowering starts between that upcall and the reply to the `WRITE` |

## The `resizes` workload

The random mix needed up to 1,160 seeds to detect a disabled rule of the padded page. So the `resizes` workload only races cached reads with appends and truncations, and leaves no
hole whose zeros the checker would have to accept. About one of its seeds in 100 failed at first.

| Symptom | Cause | Repair |
| --- | --- | --- |
| Zeros in place of a remote append, or `SIGBUS`, after a write through the page cache | The write began at an old size, and can wait neither for a reader nor for a lowering | Its `GETXATTR` refreshes the size if the file has a padded page or a second cached descriptor |
| The same | The writer waited for the page of a `READ` that waited for the write, until the 80 ms had passed | The `GETXATTR` first waits for that `READ` |
| `SIGBUS` after such a write | Another thread of the daemon, or the caller of a `CREATE`, might still have been truncating the pages | The `GETXATTR` waits for every reply without the inode's lock |
| Zeros | The reader kept the padded page while it slept on a page beyond the end | A growth lets that `READ` finish, and waits for the readers again |
| Zeros | After about 15 ms, a daemon thread that waited for a page counted as finished | It has 5,000 polls instead of 50 |
| Zeros for an unidentified reader | The kernel had evicted the padded page, before a direct write or after a truncation | Both count as forced evictions |
| Old bytes under a lock of another file (`mounts` workload) | An eviction had skipped the page of an unanswered `READ`, and the client took the file for uncached | That `READ` reports its page again |

Then 9 of 4,000 seeds still failed. The first four causes below explain them, and later sweeps found the others. No repair changed the model.

| Seeds | Symptom | Cause | Repair |
| --- | --- | --- | --- |
| 1448, 1801, 1867 | Calls never returned | A growth held the size mutex and waited for a `READ` beyond the end. A write through the page cache moved the end, so that `READ` needed the mutex | The wait uses the current end |
| 2325 | `SIGBUS` after such a write | The permission check of a daemon thread's `open` lowered `i_size` during the write | That reply is discarded |
| 461 | The same | The `GETXATTR` stopped waiting for a lowering after 200 ms, before the `READ` that blocked the lowering had failed | It waits for up to 5 s. That `READ` still gets `EIO` |
| 1809, 4043, 5009 | Zeros during such a write | The writer waited for the page of a held `READ`, which used up the 80 ms. The page was then evicted and refilled at once | Each `READ` has its own 80 ms, for a second after the `GETXATTR` |
| 4154, 4511, 6699 | Zeros after a truncation on the reader's mount | The truncation's own eviction counted only for a `READ` that had needed a resize | It counts for each padded `READ` |
| 4845 | Zeros after a truncation above `i_size` | The reply raised the size, so its caller zeroed the added range of a page that had just been filled | The daemon raises the size first |
| 5100394 | Zeros during a write through the page cache | The reader kept the padded page while it slept on a `READ` beyond the end, which the write held | The write holds no `READ` beyond its own end, and then waits for the readers again |

[Two of the next 12,000 seeds](../../docs/known-issues.md) failed. The planted bug `cached-write-keeps-stale-pages` now fails only 1 of the first 400 seeds, and
`read-ignores-announced-write` none, so `CachedReadRaceTest` scripts its race.

A loaded machine also gave `EAGAIN` for concurrent unidentified truncations on one mount. A lowering had recorded a replaced size although a pending `SETATTR` reply hid it from every later
holder of the lock. With the lock timeout set to 0, the test failed in 4 of 5 runs before the repair and in none after.

## Options for the cached write

| Option | Why not |
| --- | --- |
| Direct I/O for `O_RDWR` before Linux 6.6 | `MAP_SHARED` would give `ENODEV` on Debian 12's own kernel |
| Hold all `READ`s from the write's `GETXATTR` until its `WRITE` | No upcall follows if the buffer is unreadable, and the buffer may map the same file |
| Evict after every write | The writer keeps a partial last page locked unless it is up to date, so most small writes would wait until that is ruled out |
| Evict only the pages that a `READ` or a lowering may have touched | Chosen. They keep their old baselines, so a write-back of either copy stores nothing old |

## Mistakes of the checker

It let a thread store beyond `i_size` after punching a hole there, although that call reveals no size.

A truncation to zero clears a descriptor's error, so the next `close` succeeds. The checker took that for proof that an earlier write, lost with an expired lock, had been stored.
