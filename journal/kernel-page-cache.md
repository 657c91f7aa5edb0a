# The kernel's page cache: padding, whole-page write-back and shared memory

Sources read: `fs/fuse/{file,inode,dir}.c`, `fs/splice.c` and `mm/filemap.c` of Linux 6.12, and a later `fs/fuse/file.c`.
Experiments ran on Linux 7.3 with `preempt=none` and three local servers, on a loaded machine.

[Inode sizes](inode-sizes.md) has since replaced `SizeBounds` and the ordering of replies that are described here.

## Followers of an appended file read NUL bytes

`FollowersOnAnotherMountReadExactlyTheAppendedBytes` failed for all three readers within the first 6 KB.

A short `READ` leaves the last page padded with zeros. `fuse_change_attributes` stores the new size, releases the inode's spin
lock, and only then drops the pages. A reader in between copies the padding. A local write or `fallocate` beyond the end raises
the size and drops nothing, so there the zeros stayed, without any race (`LocalGrowthDoesNotHideARemoteAppend`).

| Option | Result |
| --- | --- |
| Direct I/O for `O_RDONLY` | [Added later](#direct-io-for-files-that-may-be-growing) for some files. Exact, but nothing is cached, and every `mmap` of such a descriptor drops the file's pages |
| Fill the page with `FUSE_NOTIFY_STORE` | Not built. It also raises the size before it copies |
| Evict before the reply | Not enough, by the source. The eviction advances `attr_version`, so the kernel ignores the reply and the reader gets an early end of file |
| Evict, then raise the size with a `FUSE_NOTIFY_STORE` (chosen) | No wrong byte in the tests, or in 16,000 operations of the black-box scenario |

The store names one byte at an unreadable address. The size is raised and the copy fails, so no page can get a wrong byte, and no
request is needed to fetch one. A kernel that copied first would give an early end of file, which
`OpenReaderSeesTheWritesOfItsOwnMountAndTheGrowthOfAnother` would report.

`filemap_read` takes its pages before it reads the size, so a reader that is preempted between the two would copy the padding of
an evicted page. Only a read that passes the old end can, and each sends a `GETATTR` first. The daemon records those threads and
raises the size once each has slept or used CPU time. This race was not reproduced, because the test kernel does not preempt.

The black-box test then found the opposite case: during `ftruncate` from 2 bytes to 1, a reader on the same mount got `a\0`. The
kernel ignores a short `READ` while `FUSE_I_SIZE_UNSTABLE` is set. Such a `READ` now waits until the truncating thread has run after
its reply (`ReaderSeesNoPaddingDuringATruncation`).

That test failed in 8 of 12 readers with the truncation on another mount too. The kernel also ignores a short `READ` if any attributes
arrived since it was sent, even older ones. No notification lowers a size, and failing the `READ` gives `EIO` unless it was a
read-ahead. So if a recent reply had a larger size, a thread of the daemon calls `statx` on the inode while the `READ` is held.

### An extending truncation

`fuse_do_setattr` raises the size and then drops the pages, so the padding hid another mount's append in 10 of 10 rounds of
`ExtendingTruncationDoesNotHideARemoteAppend`. An eviction before the reply had been ruled out as a deadlock, because the kernel suspends
write-back until then and the daemon held every short `READ`. But only a modified page needs write-back, and only a `READ` that ends below
the kernel's size needs holding. The daemon now evicts from the old end if `SEEK_DATA` finds data there, and waits for at most 2 s.
Without that query, a program that extends its own mapping would wait for the timeout each time.

If the padded page is also modified through a mapping, the daemon has no means:

| Option | Source |
| --- | --- |
| Evict it | `fuse_launder_folio` waits for a `WRITE` that `fuse_set_nowrite` blocks until the size has been raised |
| Fill it | `FUSE_NOTIFY_STORE` raises the size before it copies, which opens the same window |
| Reply with the old size and raise it later | A fault beyond `i_size` gives `SIGBUS` without an upcall, after `ftruncate` has returned |

### Readers in another PID namespace

Their upcalls carry the thread id 0, so the daemon cannot wait until they have left `filemap_read`, and no upcall ends a cached `read`.
A descriptor that such a caller opens now uses direct I/O, which has no padding. The price is an upcall per `read`. The same holds if
`/proc` belongs to another namespace. Before Linux 6.6 direct I/O would refuse `MAP_SHARED`, so the cache stays on there. The flag is
fixed at `OPEN`, so it cannot follow a descriptor into another namespace. `filemap_splice_read` sends no upcall for a cached page at all.

## A reader got an early end of file

Once in 10 minutes of the black-box test, a `pread` that began after an acknowledged append returned 0 bytes. `read` and
`lseek(SEEK_END)` send a `GETATTR` and then use `i_size`, not the reply. `fuse_change_attributes` discards the reply if `attr_version`
advanced during the request, as it does when an older reply is installed or a local write ends. The daemon raised the size itself only
if the file could have cached pages. An empty or unread file has none, so there it assumed that the kernel had accepted the reply.

| Concurrent calls on the reader's mount, before the fix | Wrong `pread` | Wrong `lseek` |
| --- | --- | --- |
| `fstat` (`ReadAndSeekSeeARemoteAppendDuringConcurrentStats`) | 1 of 15 | 2 of 15 |
| `pwrite` of an existing byte (`ReadAndSeekSeeARemoteAppendDuringConcurrentOverwrites`) | 15 of 15 | 0 of 15 |

`SizeBounds` now tracks the size that the kernel is known to have. Replies only lower it. A `GETATTR` with a descriptor that
finds a larger size first raises the kernel's with `FUSE_NOTIFY_STORE`. A stale lease was the other suspect, but the fix uses the same
attributes from the client's cache, and both tests pass with it.

Notifying for every such `GETATTR` would need no state, but would add a thread handoff to each `read`. With the bound, it costs one per
observed growth. Local writes raise the bound once the file's last descriptor is released, so writing, closing and reading needs none.

No notification lowers a size, so `lseek(SEEK_END)` returned the size from before another mount's truncation, in the first round of
`SeekSeesARemoteTruncationDuringConcurrentCalls`. `SizeBounds` therefore has an upper bound too. A `GETATTR` with a descriptor that
finds a smaller size is held during the daemon's own `statx`, as a short `READ` is. The bound replaced a table of recent replies, which forgot
a file after 32,768 others and ignored local writes.

## A held reply restored the size from before a truncation

The black-box scenario `truncate` mixes appends and truncations under open readers. Without any fault, `lseek(SEEK_END)` returned an
earlier size in 2 of 3 runs of 25 s. In a later run, a `pread` failed with `EIO` after 11 s, during which the local `ftruncate` hung.

The cause is inferred from the code. A handler fetched attributes, waited for an eviction or a `statx`, and then raised the kernel's size
to its outdated value. During a local truncation the kernel discards every reply, so a held `READ` could not lower that size again,
while the truncation waited for its page.

| Option | Result |
| --- | --- |
| Repeat the lowering if an eviction started during it | A wrong size and the `EIO` in 450,000 calls |
| Limit older attributes to the size of this mount's last truncation | 2 wrong sizes in 250,000 calls, on other mounts |
| Limit them to the newest size that the daemon has read (chosen) | Neither in 4.5 million calls |

Attributes with buffered writes have an estimated change time, so they are not recorded as the newest.

Longer runs found two more wrong sizes, both on a reader's mount. Their causes are inferred too.

- A handler whose size had become outdated raised nothing, so the kernel kept a still older, smaller size. It now applies the newer one.
- The daemon took its thread's state `D` for the wait that follows the kernel's update. After `SIGSTOP`, the wait for the reply has that
  state too. Only a wait that outlasts the reply now counts.

In runs of 70 s, two thirds of them with a paused daemon, 1 of 18 failed before these changes and none of 24 after. That is weak evidence,
and neither has a test of its own. A review found that the second remains possible if the daemon is stopped in a repeated `statx`.

The scenario still read zeros four times in those calls. Twice they replaced the bytes that an overlapping truncation removed. ext4 and
tmpfs do that too, in 2 and 1 reads during 20,000 truncations, because `truncate_pagecache` zeroes a page that a reader is copying.
Twice they replaced bytes that were appended shortly after a truncation. That defect remains for cached reads, and its cause is unknown. In three
histories, an `fstat` on the reader's mount returned the smaller size at about the end of the read. These changes were tried one on top of
the other, and dropped because such zeros recurred with each:

| Guess | Change to a growth |
| --- | --- |
| A thread installs a smaller size and reaches `truncate_pagecache` late | Wait for every recipient of a new size, as for readers |
| A reader is charged CPU time before it has read the size | Require 1 ms of it |
| Either thread sleeps on the lock of a page, which counts as progress | Wait while `/proc/TID/wchan` shows that |
| A page is zeroed after the eviction | Evict and wait twice |

## Direct I/O for files that may be growing

The scenario `follow` then read zeros without any truncation, once in 48 minutes under faults. A `pread` overlapped two appends and a
`stat` on its own mount. The cause was not determined. Two windows fit that history, and no upcall marks the end of either:

- `filemap_read` holds a padded page and reads the size later.
- `fuse_change_attributes` installs a size and calls `truncate_pagecache` later, which zeroes the tail of a page that was refilled meanwhile.

The daemon can only infer from `/proc` that a thread has left them. A direct `read` copies the reply and uses neither a page nor the
kernel's size, so it has no such window. The flag is fixed at `OPEN`, so the daemon must predict whether the file will grow.

| `O_RDONLY` descriptors that keep the page cache | Messages that the daemon sends in a warm `import numpy, pandas` |
| --- | --- |
| All | 39, and 82 under more load |
| None | Not measured. Every reread and every `mmap` of a library would fetch its chunks again |
| Unmodified for a minute, from 1 MiB | 250 |
| Unmodified for a minute, above the 32 KiB that the client caches inline (chosen) | 89 and 90 under that load |

| New file, one run each on a loaded machine | Page cache | Direct I/O |
| --- | --- | --- |
| First read of 64 MiB in calls of 1 MiB | 855 MB/s | 1,600 MB/s |
| Reread in calls of 1 MiB | 2,500 MB/s | 1,600 MB/s |
| Reread in calls of 4 KiB | 1,700 MB/s | 141 MB/s |

`scripts/bench_tools.sh` showed no slowdown above its noise. A descriptor that keeps the page cache keeps the defect if its file grows later.

`truncate` passed 3.5 million calls with direct I/O, and now runs by default. The earlier binary passed 1.4 million beside it, so that run
alone does not prove the fix. `follow` and `truncate` use new files, and so exercise cached reads only before Linux 6.6.

Direct reads exposed another bug. `FileReader` answered a read that passed the end from its prefetched extents, and so missed another
mount's append. For cached reads, the kernel's `GETATTR` had invalidated them (`SequentialReadSeesARemoteAppendAfterAPrefetch`).

## `msync` erased another host's bytes

The kernel writes back whole pages. The daemon now keeps the bytes with which it filled each page while the file has an `O_RDWR`
descriptor, and writes the differences. `mmap` of a descriptor with direct I/O drops all pages, so no earlier page is mapped. This
also replaced the code that copied concurrent `write`s over written-back pages.

Each run of changed bytes was first an extent. That is exact, but an array of small integers has a run in every element:

| `msync` of a new file, MB/s, one run each | Random bytes | 32-bit integers below 256 |
| --- | --- | --- |
| Whole pages (wrong) | 120 | 153 |
| An extent per run | 15 | 0.4 |
| Read, merge, and write if the change time is unchanged (chosen) | 75 | 78 |

Filling short gaps from the baseline, or merging without the condition, would erase bytes again. A block with up to 32 runs is
still stored as extents, as is any block before feature version 3 is active or after 100 conflicts. A hash per page instead of a
copy was rejected: it cannot tell whose bytes changed once two hosts have written the page. A page whose copy was dropped for
memory although the kernel could not evict it is written whole.

A store of the value that the mapping already shows cannot be detected. A page holds `xy`, and another mount overwrites `x` with `b`.
In one history the mapping stores `x` and `z`, in another only `z`. The right results are `xz` and `bz`. In both, the first store faults
into `fuse_page_mkwrite`, which sends nothing, later stores do not fault, and `fuse_send_writepage` sends the whole page `xz` without a mask.
The upcalls are equal, so one history must get the other's result. Keeping `b` never erases a byte that the mapping did not touch.
A lock around the stores refreshes the page, and both histories are then right.

## SQLite in WAL mode lost rows

Two mounts that committed 600 rows each ended with 1,197. With `synchronous=OFF` the first test passed on the faulty code, because
one writer kept the lock until it had finished.

Writing only changed bytes does not repair it. The locks are on `-shm`, while the frames are buffered in `-wal`. And a write-back
can store the index header before the hash table that it describes, which readers on the other host use without the writer's lock.

| Option, none but the last built | Fault |
| --- | --- |
| Coherent mappings | FUSE reports neither `mmap` nor the first store to a page |
| Refuse faults on a second host | The only error is `SIGBUS`, and it breaks programs that map disjoint parts or use locks correctly |
| Refuse SQLite's lock on byte 128 of `NAME-shm` beside `NAME` (chosen) | Specific to SQLite |

That lock now needs an exclusive lock of the whole mount. The mount stores the log before it releases that, and drops the
database's pages after it takes it. It locks the log too, or a mount whose locks had expired could still write frames.

## Calls on which the daemon cannot act

| Call | Source |
| --- | --- |
| `RWF_APPEND` | `generic_write_checks` sets the position to `i_size`, and `fuse_write_flags` passes on only the flags of the descriptor and those for syncing. The upcall equals that of a `pwrite` at this offset |
| `sendfile`, `splice` | `fuse_splice_read` calls `filemap_splice_read`, without the `fuse_update_attributes` of `fuse_cache_read_iter` |
| Locks on directories | `fuse_dir_operations` has neither `lock` nor `flock`, so the kernel locks locally |
| `syncfs` | `fuse_sync_fs` returns unless `fc->sync_fs` is set, as for virtiofs. A later kernel adds the opt-in `FUSE_HAS_SYNCFS`. The `INIT` of 7.3 does not offer it, so it could not be tested and is not used |

The daemon can act at a lock, and now raises the kernel's size there. `RWF_APPEND` and `sendfile` under a lock are therefore right
(`LockGivesSendfileAndAppendFlagTheCurrentSize`). It costs one query per lock.

## A killed daemon never exited

The black-box test left a zombie daemon and unkillable callers. An evicting thread waited uninterruptibly for a page whose `READ` the
killed event loop would never answer, and its write kept the device open, so the kernel did not abort the connection. The window was
known, and became likely once every growth of a followed file evicted.

`umount -f` needs root and a path that still leads to the mount, and the `abort` file needs fusectl, which containers lack. So a child
process shares the device, learns of the main thread's death through `PR_SET_PDEATHSIG`, has the kernel resend the unanswered upcalls,
and fails them until the daemon is gone. Before Linux 6.9 it relies on the `abort` file, which was not tested. Without it,
`DaemonThatIsKilledDuringAnEvictionExitsAndReleasesItsCallers` hung until `umount -f`.

## Two leads from a review

- An `open` could take the fingerprint of a newer version than its attributes, while an open reader refilled the evicted pages from
  older cached extents. The fingerprint must now have the same change time. This was not reproduced, and has no test.
- `fuse_reverse_inval_inode` also succeeds if pages remain. By `invalidate_complete_folio2`, that needs a failed allocation, or a page
  that is modified while it is locked and unmapped. The daemon cannot detect either.
