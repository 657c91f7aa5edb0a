# Before Linux 6.6, a `write` erased mapped stores to its pages

**Found by** an independent tester (a model), on Debian's Linux 6.1. There an `O_RDWR` descriptor writes through the page cache, because it could not be mapped otherwise.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a refused `write`, the mapping showed old bytes, and `msync` succeeded | After an error, `fuse_send_write_pages` marks its pages as not up to date, even modified ones. The next read refilled them | The daemon writes back and evicts those pages before it answers with the error |
| The same after the writer was killed | The kernel removes the `WRITE` of a killed caller from its queue, so the daemon may see no upcall at all | See below |
| A store to bytes that a running `write` had already shown was lost | The write-back overtook the `WRITE`, which waited in the daemon | A write-back waits until an overlapping `WRITE` is buffered |
| A read through `O_RDWR \| O_APPEND` missed the mount's own stores | That descriptor has direct I/O, before which such a kernel writes no page back | The daemon does |

**The killed writer.** The only sign is a `READ` of one page that the daemon has filled before, and an eviction by the kernel causes the same. Every successful reply overwrites the
page, and `FUSE_NOTIFY_RETRIEVE` skips one that is not up to date. But `sync_file_range` waits for a page's lock only if that page is modified. So a thread of the daemon calls it for the page.
If it returns, the `READ` is answered. If it blocks, the `READ` gets `EINTR`, and the page is written back and evicted. The repeated read then has the stores.

Two options were rejected. Watching for the death of the thread that sent the preceding `GETXATTR` fails, because the kernel also removes that upcall and ignores its error. A write-back
before each `write` misses the stores that follow it.

**What remains.** A `read` that races the killed `write` can give `EINTR`, or `EIO` if the kernel invalidates the page just after it was filled. If the daemon cannot open the inode, it cannot
make the check.

**Cost.** Before Linux 6.6, each refill of a single page of a file that is open with `O_RDWR` waits for that system call. Not measured.

**Tests.** On Debian's kernel: `AppendFlagKeepsTheStoresToTheLastPage`, `KilledWriteKeepsTheStoresToItsPage`, `StoreOverwritesAVisibleWriteThatHasNotReturned` and
`ReadOfAnAppendingDescriptorSeesMappedStores`.
