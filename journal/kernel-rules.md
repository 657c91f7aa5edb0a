# Rules for the kernel's sizes and pages

Sources read: `fs/fuse/{file,inode,dev}.c`, `mm/{filemap,truncate}.c` and `fs/{read_write,ioctl,sync}.c` of Debian's Linux 6.12.124.
`tests/kernel_contract` checks the same behaviors on the running kernel. Experiments ran on Linux 7.3, on a loaded machine.

## Problem

The kernel keeps one size per inode, `i_size`, and destroys what it caches beyond it. A caller applies the size in its reply whenever it
next runs. [The previous rules](inode-sizes.md) had three defects:

- They were tied to libfuse and `/proc`, so the simulator ran none of them.
- They ended waits by timeouts, after which a late reply could drop modified pages, and a failed AIO write could erase appends.
- They told a change of content from a `chmod` by hashing chunk ids, and could not tell this mount's commits from those of others.

## Design

`src/vfs` has the rules, behind `vfs::FileSystem`. It reaches the kernel only through `vfs::Kernel`, which `FuseKernel` implements, and which
the [model](kernel-model.md) in `tests/simulation/kernel` implements too. Per inode, `KernelSize` holds a **recorded size**, bounds on `i_size`, and the **pending replies** that
could still change it. One invariant carries everything:

> A page gets data only below the lower bound, and padding only while both bounds equal the recorded size.

A timeout therefore never permits damage. If the daemon cannot prove that a reply has been applied, it resizes anyway, the bounds stay apart,
and the pages that the reply would destroy are not filled. Their `READ`s wait, and then fail.

| Rule | Statement | Kernel code | File |
| --- | --- | --- | --- |
| K1 | `LOOKUP`, `LINK` and `SETATTR` replies carry the recorded size. A `LOOKUP` or `GETATTR` reply that could change `i_size` is discarded with `INVAL_INODE` at offset -1 | `fuse_change_attributes_i` | `attributes` |
| K2 | The daemon changes `i_size` itself. Before growth it evicts the padded pages, if possible while nothing references them, and waits for their readers. Before shrinking it detaches the new last page | `mapping_evict_folio`, `filemap_read`, `fuse_notify_store` | `resize`, `padding` |
| K3 | The next holder of the inode's lock proves that earlier replies are applied. If no caller takes it, the daemon does, with a `fchownat` that it refuses | `fuse_do_setattr` | `reply_barrier` |
| K4 | `open` and `fsync` evict the pages unless they have the file's content version, and keep a mapped one whose baseline the file still has. This mount's commits advance that version. A lock always evicts its file. Polls, and locks on other files, compare the version | `invalidate_inode_pages2` | `page_cache`, `revalidation` |
| K5 | A page-filling `READ` that would end below the recorded size waits for K2. After about 500 ms it gives `EIO` | `fuse_short_read` | `reads` |
| K6 | If a page has padding, an extending `WRITE` runs K2 before its reply | `fuse_write_update_attr` | `writes` |
| K7 | `LINK` and `SETATTR` run K2 themselves. A truncation aborts an eviction that it blocks, and its reply installs the size | `fuse_set_nowrite` | `attributes`, `truncation` |
| K8 | An unidentified truncation to a size that the inode may have had changes no byte | `fuse_direct_IO` | `truncation` |
| K9 | An unidentified write at such a size may be `RWF_APPEND`, so it is stored at once, and only where both meanings agree | `fuse_write_flags` | `write_storage`, `size_watching` |
| K10 | A `CREATE` that finds an inode which the kernel has gives `ESTALE`, unless `/proc` shows its caller | `fuse_create_open` | `file_system` |
| K11 | A write through the page cache evicts each of its pages that may have been refilled or zeroed since the kernel copied the bytes. From its `GETXATTR` on, it excludes a lowering and a `READ` of the last page | `fuse_fill_write_pages` | `cached_writes` |
| K12 | While a descriptor reads through the page cache, `i_size` is lowered only under a [size lease](size-leases.md) | `fuse_cache_read_iter` | `resize`, `truncation` |

## Options that were rejected

These were decided from the source, without measurements, unless a test is named.

| Option | Why not |
| --- | --- |
| Grow through the daemon's own `statx` | Every reply that changes the size calls `truncate_pagecache` afterwards, without a lock, and is discarded during an `fallocate`. A failed `FUSE_NOTIFY_STORE` has neither problem |
| Hold the inode's lock during the whole resize | Not needed, because a `SETATTR` that overtakes the resize performs it |
| After 5 ms, answer a `GETATTR` without a resize | `lseek` holds the inode's lock and returns `i_size`, so it would give an old size. The inexact resize gives the right one |
| K8 as "refuse the truncation after a failed `WRITE`" | A write that fails on its buffer sends no `WRITE` (`WriteOfAnUnreadableBufferKeepsARemoteAppend`), and a program's own rollback would fail |
| K9 by storing each ambiguous write before it returns | Every sequential write from another PID namespace is ambiguous. [Synchronous writes](bugs/syncfs-stores-nothing.md) of 4 KiB were 70 times slower. It was used only for io_uring, until [buffered ones were lost](bugs/unidentified-write-at-the-end.md) |
| K9 by accepting a write into a hole | Built first, so that writers of disjoint ranges never failed. An `RWF_APPEND` then silently landed in another client's hole, or left one after a truncation. The two `WRITE`s are equal |
| `ESTALE` from `open` for an unreachable inode | The retry finds the same inode, so the file could never be opened. Its direct reads are right anyway |
| `FUSE_HANDLE_KILLPRIV_V2` | The kernel would stop reading `security.capability` before each cached write, but no rule needs that |

K9 first buffered such writes, and refused each at a changed size. [Its bug report](bugs/unidentified-write-at-the-end.md) has the present design.

K8 has one real truncation: `ftruncate(fd, 0)` of an empty file must clear a crashed writer's mark. The servers apply it only if the file is still empty.

## What went wrong

| Mistake | Found by | Repair |
| --- | --- | --- |
| A callback stored pages with `fsync`, which needs the inode's lock that the `RENAME` holds | The simulator | `sync_file_range`, then [a wait that needs no lock](kernel-model.md#write-back-under-a-rename) |
| A page fault got `SIGBUS`: its `READ` waited for a local truncation, which waited for a lowering, which waited for that page | `PageFaultsSucceedWhileTwoMountsTruncateTheFile` | A page fault gets the padded page after about 100 ms, also during a truncation |
| A `LINK` or an `lseek` held the inode's lock while a `READ` waited for it, and a cached write did not wait for readers | The simulator | A `LINK` counts as the holder from its arrival, the eviction in a `GETATTR` has a timeout, and the write waits |
| K8 trusted every identified synchronous call, so a failed `O_DIRECT` `write` through the page cache truncated the file, and cleared its lost write | The simulator | A truncation also needs the preceding `GETXATTR`, and a call that is not a write |
| A `FLUSH` counted as a release of the inode's lock, as in Linux 6.12, so on 7.3 a late reply restored an old size | `DelayedCallerOfUtimensatDoesNotRestoreAnOldSize`, under load | It no longer counts |
| A shutdown waited for the daemon's threads between two of their calls, and the second never returned | `DirectReadRaisesTheSize` | A stopping pool starts no call |
| A replaced size counted as a possible append offset for 2 s | Review | It counts until the inode's lock has been free |
| An early patch had `FUSE_HAS_SYNCFS` at bit 43 | The maintainer's tree | Bit 44, from protocol 7.47 |

## What remains

Three cases can be neither right nor an error: [reads into mappings](limit-pinned-pages.md),
[calls that stop at `i_size`](limit-old-size.md) and [zeros in a cached read](limit-cached-zeros.md).
