# Before Linux 6.16, `munmap` returns before its pages are stored

Source: Debian's Linux 6.1 and 6.12.

**Case.** A process maps a file, closes its descriptor, stores to the mapping and calls `munmap` or exits, without `msync`. Another mount then reads old
bytes. On 6.1 this showed with a mapping of 8 MiB. A descriptor that is closed after the last store is not affected, because `fuse_flush` waits.

**Kernel.**

1. `fuse_vma_close` calls `write_inode_now`, which waits until no page is under write-back.
2. `fuse_writepages_send` queues a copy of each page as a background `WRITE`, and ends the page's write-back at once. Linux 6.16 removed the copy.
3. `write_inode_now` also sends a `SETATTR` if the inode is dirty. A store does not dirty it, because it has `S_NOCMTIME` without the writeback cache.
4. The `RELEASE` of the mapping's file is a background upcall too.

**Proof.** `munmap` waits for no upcall, so the daemon can neither delay it nor fail it, and may learn of the stores only after it has returned. If the
daemon dies or is cut off at that moment, no other client can have the bytes. A reader that already has the pages cached sends no upcall either.

**What is done.** The file is in the state that a `write` without `close` leaves. Its registration lasts until the `RELEASE`, which follows the last `WRITE`.
So a `rename`, a `link` and a writable `open` wait for the pages, and after a loss the file cannot be published. Each `WRITE` is committed as it arrives, [also after an unmount](bugs/unmount-discards-mapped-stores.md).

Such a mount also marks its registrations, and a read-only `open` on another mount calls them back. That leaves faults, descriptors that were already open,
and the library's reads.

**Cost.** A read-only `open` of a file with writers sends one more request. It waits until all have stored their buffers. If a writer is marked, it also waits for their
pages, because an unmapped file looks like any other. A reader must not make a writer lose data, so it revokes nobody. It stops waiting once a writer
has been silent for 10 s, and later readers do not wait.

**Tests.** `MappedStoresAreVisibleAfterMsyncRenameAndMunmap` on Debian's kernel, and `ReaderBarrierTest`.
