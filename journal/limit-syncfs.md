# `syncfs` can be neither right nor an error without `FUSE_HAS_SYNCFS`

Source: Debian's Linux 6.12.124. [An earlier attempt](bugs/syncfs-stores-nothing.md) has the measurements.

**Case.** A process writes, keeps the file open and calls `syncfs`. The call returns 0 while the bytes are in the daemon's buffer.

**Kernel.** `sync_filesystem` does two things.

1. It calls `fuse_sync_fs`, which returns 0 without an upcall unless `fc->sync_fs` is set. Only virtiofs sets that, and from Linux 6.18 `fuseblk`.
2. It writes back dirty inodes and pages. A `write` that has returned leaves neither, since the writeback cache is off.

**Proof.** The call sends no upcall, so the daemon can neither delay it nor fail it. Its result is right only if no accepted byte is unstored at any
time, that is, if every `write` waits for its commit. That is `O_DSYNC`, which gave 2 instead of about 145 MB/s for writes of 4 KiB.

The daemon can provoke an upcall by keeping something dirty, but each way fails:

| Dirty object | Result |
| --- | --- |
| A page | `syncfs` returns before the `WRITE` is answered (measured with a prototype) |
| An inode | Its `SETATTR` equals that of a periodic flush. Holding it blocks the mount's only flusher, and with that the mappings of healthy partitions |

An error recorded in advance would fail `syncfs` once, whenever it next runs, and `sync` has no result.

**What is done.** Protocol 7.47 adds `FUSE_HAS_SYNCFS` for daemons with `CAP_SYS_ADMIN`. Where the kernel offers it, the daemon answers `SYNCFS` after all
buffers are stored, with `EIO` if a write was lost since the previous call. No kernel that offers it was available, so only `UpcallTest` exercises that code.
On other kernels, storing starts within a second, and the writer's registration keeps the file from being published meanwhile.

**Test.** `SyncfsStoresNothing`.
