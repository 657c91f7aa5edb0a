# File pages in a second FUSE connection

## The problem

Since cached reads were removed for returning old bytes and padding, each `read` was an upcall of about 150 µs, and processes shared nothing. `sed` and `mawk` took 8 to 10 times as long as on the faster of CephFS and GlusterFS.
Eight processes that read one file twice fetched it 16 times, and each new mapping dropped the pages of all others. An in-memory FUSE server takes 70 µs per upcall, so no tuning of the daemon was enough.

## Options

A model measured these with prototypes, on Linux 7.3.

| Option | Finding |
| --- | --- |
| The page cache of the mount's inode, if the file has no writer at the `open` | As fast as the chosen one. But the open mode cannot be recalled: with the daemon stopped, `read` returned the old byte after a remote write. A referenced last page kept its padding after an append |
| Never caching the last page | A cached `read` needs an up-to-date page, and a large folio has padding too |
| Passthrough to a memory file | The whole file must be present before `open` returns, and there is no lease |
| The writeback cache on the mount itself | It applies to the whole connection. After a remote append, `stat` gave the old size on Linux 6.1, 6.12 and 7.3 |
| Splice, or fewer copies | TLS needs the bytes in user space. Removing each `memmove` would save 13% of the daemon's time |
| **Passthrough to an inode of a second, hidden connection** | Its attributes reach no `stat` and no permission check, so the daemon can use them for control |

## The design

The *page connection* has `FUSE_WRITEBACK_CACHE` and `FUSE_AUTO_INVAL_DATA`. `tests/kernel_contract/page_inode_test.cpp` checks what follows from that.

| Rule | Reason |
| --- | --- |
| No reply changes a page inode's size. Only the daemon's `pwrite`, `fallocate` and `ftruncate` do | A late reply is harmless, so none of the [rules for pending replies](kernel-rules.md) applies |
| The attribute timeout is a lease, taken from the attribute grant's remaining time | A new leader already waits for that grant. Without a grant the timeout is 0, and each `read` sends a `GETATTR` |
| The client sends no request while a dropped grant's lease is still being ended (`GrantPins`) | A grant also ends when the mount's own `rename` or `chmod` releases it, and when a session closes. Holding only the acknowledgements of recalls would miss those |
| A lease is ended with an invalidation and a forced `statx`, also just before its expiry | The invalidation discards the reply that a preempted reader has yet to apply. The kernel starts a timeout when it applies the reply |
| Growth is replayed into the padded page with `pwrite`, which raises the size afterwards | In a prototype, evicting that page and then raising the size gave zeros in 142 reads during 4,668 appends. The replay gave none in 44,752 |
| A short `READ` waits until the size is lowered, and a lowering does not wait for an eviction | The kernel would pad it with zeros. The prototype had one mutex, and gave `EIO` when a truncation followed an overwrite |
| A growth waits 200 ms after the last page was detached | No upcall shows a reader that still has a reference to it |
| Writable descriptors have `FOPEN_PASSTHROUGH` and `FOPEN_DIRECT_IO` | The kernel permits no mixture on one inode. Their writes stay upcalls and are replayed, so appends stay atomic. Their mappings use the page inode, which therefore has baselines |
| The daemon keeps a released descriptor while a mapping needs it | The kernel releases it at the `close`. Its watch, its fence, `sync` and the saved state then need no second mechanism |

The replay must not leave a modified page, so it takes the kernel's write-through path: the inode has `S_ISUID`, and the thread lacks `CAP_FSETID`. That is a side effect of `fuse_cache_write_iter`, and no documented interface.

**Takeover.** The reaper holds the second device. Each upcall of it can be repeated, so the successor asks the kernel to send them again and no log is needed. The saved state has each inode's backing id, open files, baselines and an upper bound of its size.

## What failed

- The first version had no wait after a truncation. In 17 of 200 simulator seeds, a reader that was preempted across a truncation and the next append got zeros. ext4 can do that too, but the wait removed all of them, so the checker exempts nothing.
- A mapping gave `SIGBUS` below the size that `fstat` had just returned, in 1 of 400 seeds. A `GETATTR` of the mount now updates the page inode first.
- The daemon's descriptors of page inodes were in its shared table. A new thread that unshared the table closed its copy, that close waited for an upcall, and the event loop waited for the thread. Each such call now has a thread with a private table.
- Giving a writer a new inode with `ESTALE` would have avoided the baselines. It was not built: an `open` of `/proc/self/fd/N` cannot be repeated, and two mappings on one host would no longer share their pages.
- The simulator catches five planted bugs within 13 seeds each, but not a lease that outlasts its grant by 10 s: a running daemon ends the lease with a timer. `ReadWithAStoppedDaemonWaitsInsteadOfReturningOldBytes` catches that. The black-box test first found neither that long lease nor an update that keeps old pages, because no scenario overwrote a byte that an open descriptor had read. Its scenario `overwrite` finds them within 18 s and 8 s, in 3 of 3 runs. It did not find a recall that keeps the lease in 180 s; the simulator does.

## Measurements

Three servers and the mounts ran on one 32-core machine under Linux 7.3, at a load average of about 130 from other work. Each figure is the median and the range of three runs, on three different files. The modes did not alternate run by run, and no peer was measured.

| Case | Local disk, s | Without, s | With `--page-cache`, s |
| --- | --- | --- | --- |
| `sed`, 39 MiB, cold | 0.07 (0.07–0.08) | 1.03 (0.65–1.60) | 0.34 (0.26–0.36) |
| `mawk`, the same file, warm | 0.23 (0.22–0.28) | 0.70 (0.54–1.45) | 0.15 (0.14–0.18) |
| 8 processes read 128 MiB twice | 0.11 (0.10–0.11) | 3.94 (3.85–5.49) | 0.52 (0.51–0.60) |
| Bytes fetched per byte in that case | | 15.0 (14.9–15.2) | 1.02 (1.00–1.03) |
| 100 files of 100 kB, cold | 0.02 | 0.17 (0.14–0.41) | 0.25 (0.22–0.29) |
| The same, warm | 0.02 | 0.17 (0.14–0.19) | 0.05 (0.04–0.09) |

A file's first use then cost about eight more upcalls. [program-speed.md](program-speed.md) has the later changes, and a comparison with peers.

fsx made 36,000 operations on 12 files, and moved its descriptor between two mounts at random. After each operation, a read-only descriptor on each mount read the whole file from its page inode.
It found no fault. The mounts applied 38,000 updates, and granted no lease, because the files kept changing.

Of 86 reproduction scripts for file data, writers, takeovers and pipelines, 65 pass with `--page-cache --page-cache-min-bytes 0`, and 31 of those created a page inode. Four show a known bug that does not involve it.
17 could not be set up. The slow merge failed at first, and passes [now](program-speed.md#changes).

## Why it is an option

It becomes the default once its [limits](../docs/page-cache.md#costs-and-limits) are closed, and an independent tester has found no wrong answer. It has run on Linux 7.3 only; the simulator models 6.12, 6.18 and 7.3.

| Open limit | What would close it |
| --- | --- |
| A lock ends at the `close` of a mapped descriptor | Pair each descriptor with its open file on the page connection, by the thread of the two `OPEN`s. The pair must be saved, and the unlock must wait for that file's read-ahead |
| A revoked mapping gets no `SIGBUS` | The same pairs, for a page fault. A write-back still identifies no mapping |
| A file becomes a program while it is open | A second inode for the `execve` |
| Zeros for a reader that is preempted for 200 ms across a lock or a takeover | Nothing known: no upcall shows that reader |
| One level of stacking | Nothing: the kernel requires it for passthrough |

Cached writes were not built. A prototype made a static link 14 times faster, but a remote truncation could leave earlier bytes.
