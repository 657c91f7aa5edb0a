# Zeros in a cached read can be neither prevented nor reported

Source: Debian's Linux 6.12.124.

**Case.** A reader uses the page cache, and is preempted while the file's last page is removed and the file grows. It returns that page's padding as data.

**Kernel.**

1. `filemap_read` and `filemap_splice_read` take references to pages, then read `i_size`, then copy. They hold no lock, and do not check that a page is still in the cache.
   A comment there calls the zeros after a concurrent extension desired.
2. The last page is up to date only with its padding.
3. `truncate_inode_folio` and `invalidate_complete_folio2` remove a page whatever its reference count. The kernel calls them by itself for a smaller size, for a direct write to
   that page, and for an `mmap` of a descriptor with direct I/O.
4. A read of cached pages sends no upcall, except a `GETATTR` before step 1 if `read` ends beyond `i_size`.

**Proof.** Let the padded page be removed as in 3. In one execution no reader has a reference to it, and in another a reader is preempted before it reads `i_size`. By 4, the daemon
receives the same upcalls in both. `cachestat`, `mincore` and `POSIX_FADV_DONTNEED` see only pages in the cache. `/proc` shows the reader only if it has sent an upcall and is in the
daemon's PID namespace, and then shows that it sleeps or runs, not where. So the daemon acts alike in both executions. If it ever raises `i_size`, the second reader gets zeros, and
sends no further upcall that could fail. If it never does, no append is visible after a truncation.

A page that is still cached has the same problem if it is mapped or in a pipe: its reference count is raised for any time, so the wait for a reader needs a timeout.

A truncation on the same mount zeroes the end of the new last page in place. The daemon [detaches that page first](bugs/truncation-zeroes-page-of-reader.md).

Refusing to cache a partial page would fail every mapping and every `sendfile` of a file whose size is not a multiple of the page size.

**What is done.** [Rule K2](kernel-rules.md) evicts the padded page at a moment without references where it can, and waits for each thread that `/proc` shows and that has opened
a descriptor or sent an upcall through one. From Linux 6.6, `read` bypasses the cache.

A wait for every runnable thread of the host would also cover a thread that only shares a descriptor. But one throttled job would then stall each growth, and other PID namespaces
and local truncations would remain.

A [size lease](size-leases.md) does not help. It keeps the lowered size true, but the daemon still cannot tell when the last reference to the dropped page is gone.

**At any cost in speed.** These were decided from the source of Linux 6.1 and 6.12, and not built.

| Option | Why it is no fix |
| --- | --- |
| Direct I/O for every descriptor | Before Linux 6.6 `fuse_file_mmap` then refuses every `MAP_SHARED`, also a read-only one |
| `FUSE_AUTO_INVAL_DATA`, so that each `read` sends a `GETATTR` | It shows that a reader has started, but not when it has finished. The thread of a reader in another PID namespace stays unknown, and `splice` sends none |
| Delay a growth for 200 ms after a truncation, as after a forced eviction | It covers only shorter preemptions. Each rewrite of a file that a container reads would take that long |
| Store the appended bytes in the padded page | `fuse_notify_store` raises `i_size` before it copies, and cannot reach a removed page |
| Never raise `i_size` again under a descriptor whose last page was removed | `sendfile` and `splice` would report the old end for good, with no error. Before Linux 6.6, each `tail -f` would fail at the first truncation of its log, and each SQLite connection after a `VACUUM` |

**Tests.** In `tests/kernel_contract`, `ShrinkingDropsReferencedPagesBeyondSize`. On the kernel model, the expected failure `UnidentifiedReaderGetsZerosAfterATruncationAndAnAppend`.
