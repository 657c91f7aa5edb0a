# An unmount discarded mapped stores, and the partial file could be published

**Found by** an independent tester (a model), on Debian's Linux 6.1.

**Symptom.** A job filled a mapping, called `munmap` and exited. After `umount`, the daemon exited with status 0, and another mount renamed a file that lacked up to 23 of 32 MiB.

**Cause.** Before Linux 6.16, `munmap` only queues its `WRITE`s. Those hold no reference to the mount, and the end of the superblock aborts them. The daemon then released its
registration as after a complete write. On any kernel, `umount -f` did the same to a live mapping.

**Fix.** While any descriptor can modify pages, the daemon holds a detached clone of the mount (`ConnectionPin`). `umount` succeeds, and the connection lasts until the `RELEASE`, which follows
the last `WRITE`. If the connection ends all the same, each such file is marked as incomplete, and the daemon exits with status 1.

Marking alone would have refused complete files too: when a mapping is the last user of a lazily unmounted file system, its `RELEASE` is aborted on every kernel.

**Cost.** The daemon ends up to 250 ms later. Without `CAP_SYS_ADMIN` it cannot clone the mount, so there an unmount that overtakes the `RELEASE` marks the file, even if it is complete.
The same holds if a lazy unmount precedes the file's `open` or a takeover, because no path then leads to the mount. The first fix cloned only at the first page fill, which a reviewer (a model) showed
to be too late for a job that continues after `umount -l`.

**Tests.** `UnmountStoresTheWriteBackOfAnUnmappedFile` and `AbortedConnectionMarksAMappedFileAsIncomplete`.
