# `syncfs` stored nothing

Found by a review, and reproduced by an independent tester (a model).

**Symptom.** `write` and `syncfs` succeeded, the daemon was killed, and the file was empty.

**Cause.** The kernel sends no `SYNCFS` to a plain FUSE mount.

**Fix.** `sync_filesystem` waits for the flusher thread, which sends a synchronous `SETATTR` for each dirty inode. While open files have
buffered writes or writable pages, the daemon keeps one nameless inode dirty, and stores those files before it answers.

Without the writeback cache, only `generic_file_direct_write` dirties a FUSE inode, if the write ends beyond the size. The first attempt
made such a write and got no `SETATTR`, because `fuse_direct_IO` had already raised the size. The daemon now holds the writer between
those two steps on a locked page, and lowers the size with a short `READ`. This depends on the kernel's order of steps, read in Linux 6.12
and tested on 7.3.

| Rejected | Reason |
| --- | --- |
| Storing each write before it returns | Measured with `O_DSYNC`: 2 instead of 139 to 150 MB/s for 4 KiB, and 40 instead of about 240 MB/s for 1 MiB |
| The flag `FUSE_HAS_SYNCFS` | The proper remedy, but Linux 7.3 lacks it |
| A `fuseblk` mount, which gets `SYNCFS` | Not built. It needs a block device per mount, and a stopped daemon would block every `sync` of its host. Its unmount waits uninterruptibly for `DESTROY` |
| A dirty page | Its `WRITE` is asynchronous |
| Keeping the inode with an `inotify` watch | Not built. After SIGKILL, `fuse_evict_inode` would warn about a dirty inode. Closing a descriptor cleans it |

**Open.** With `SB_I_NO_DATA_INTEGRITY`, `sync_inodes_sb` only wakes the flusher, so `sync` starts the storing and does not wait: on Linux 7.3 it
returned while all servers were stopped. The flusher ignores the result of the `SETATTR`, so `syncfs` reports no lost write. It also stops after as many pages as the host had dirty at the
call, so a fast writer of a mapping could make it miss the inode (read from the source, not reproduced).
A daemon that is not root, or cannot reach its mount, has no such inode.

**Test.** `MountSyncfsTest`, and `KnownIssueSyncfsTest` for the remainder.

**Cost.** The first buffered write after 100 ms without one took 5.4 instead of 1.9 ms (medians of 40, on a loaded machine).
A daemon exits up to 100 ms later
after an unmount. In an outage `syncfs` cannot be killed, and the flusher, which also writes the inode every 30 s, waits for the
unavailable files. A process that modifies many pages of another file can then be throttled.
