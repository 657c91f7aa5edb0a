# A read into a shared mapping can be neither right nor an error

Source: Debian's Linux 6.12.124. [The bug's history](bugs/read-into-mapping.md) has the measurements.

**Case.** A process maps file F for writing, and reads into that mapping with `O_DIRECT` from another file system, or with a call that the
daemon cannot identify. Meanwhile F's pages are evicted.

**Kernel.**

1. The read pins the mapping's pages, and fills them when the I/O ends. It then marks them dirty (`bio_release_pages`, `fuse_release_user_pages`).
2. `invalidate_complete_folio2` and `truncate_inode_folio` remove a page from the cache whatever its reference count. The read then fills and
   dirties a page that belongs to no file.
3. `fuse_page_mkwrite` sends no upcall, and neither does pinning a page that is already mapped.

**Proof.** Take two executions. In both, a process has stored to every page of the mapping, and the pages are then evicted. In the second, a read
from a local disk has also pinned them. By 1 and 3 the daemon receives the same upcalls in both, and by 2 the eviction has the same result. So it
must answer the later `msync` in the same way. Success is wrong in the second execution, and an error would fail every program that stores to a
mapping of a file that is opened, mapped or locked twice.

The daemon cannot avoid the eviction either:

- `fuse_file_mmap` evicts the file's pages for every `mmap` of a descriptor with direct I/O, and `fuse_do_setattr` for every change of the
  size. Neither asks the daemon.
- After another client's write, an `open` or a lock must replace the mapped pages that it has changed. The only eviction that spares pinned pages is
  `mapping_evict_folio`, which also spares every mapped page, because it tests only the reference count.

**What is done.** If the read is from this file system and `/proc` shows its buffer, the daemon stores the bytes itself. An `open` no longer evicts after
this mount's own writes, because content versions tell them from those of other clients. After another client's, an `open`, `stat` or `fsync`
[evicts only the pages that differ](bugs/stat-discards-unidentified-read.md).

**At any cost in speed.** [Finding an io_uring buffer in the submission queue](bugs/stat-discards-unidentified-read.md) was built, and corrupted memory. These were decided from the source, and not built.

| Option | Why it is no fix |
| --- | --- |
| Admit one mount at a time to a mapped file | The first two evictions above need no second mount |
| Open each mappable descriptor without direct I/O, so that `mmap` evicts nothing | An extending `ftruncate` still evicts every page, and cached reads [return zeros](limit-cached-zeros.md) |
| Keep a reference to each mapped page in a pipe, and compare the evicted ones at `msync` | The daemon can take it only once the page is up to date. The faulting thread can then pin the page, and another can map the file, before the daemon runs |
| Fail every unidentified read while a mapping is written back | In another PID namespace that is every `read` of every process. A read of another file system sends no upcall that could fail |

**Tests.** `IoUringReadIntoAMappingIsLostWhenTheFileIsMappedAgain`, `DirectReadOfALocalFileIsLostWhenTheOutputIsMappedAgain`.
