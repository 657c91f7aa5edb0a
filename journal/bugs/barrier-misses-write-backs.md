# Before Linux 6.16, barriers returned before mapped stores had arrived

**Found by** an independent tester (a model), on Debian's Linux 6.1 with 64 GiB of memory. The kernel limits a mount's modified pages to 0.2% of the memory, so the guests of 4 GiB
in `test_on_debian_kernel.sh` had hidden it. They now have 64 GiB.

**Symptoms.**

| After a large mapping was filled | Result |
| --- | --- |
| `rename` or an unlock | Returned with megabytes unstored. A crash then left a partial file under its final name |
| The daemon dropped its copies of pages at their memory limit | A write-back stored whole pages, and erased another mount's write |
| `futimens`, `SEEK_HOLE` | The write-back replaced the time, and stored bytes were reported as a hole |

**Causes.** Such a kernel sends a copy of each page and ends the page's write-back at once, so neither `sync_file_range` nor an eviction waits for the `WRITE`.

1. The barrier waited for the `WRITE`s that had reached `src/vfs`. Those of 256 KiB or more first waited in a queue that released one per iteration of the event loop.
2. Four callers took a finished eviction for a finished write-back.

**Fix.** The queue is deleted, so nothing suspends a write-back before it is counted. On such a kernel the eviction for a lock, for a shutdown and for the memory limit is followed by
the wait of a barrier. `futimens` and `lseek` write back and wait instead of evicting. For an inode that the daemon cannot open, the answer to a `FUSE_NOTIFY_RETRIEVE` marks
the end of the kernel's queue.

**Cost.** Another upcall can wait for the copies of 4 MiB of writes instead of 1 MiB. Before Linux 6.16, each lock of a file with mapped pages makes one more system call. Not measured.

**Tests.** On Debian's kernel, `MountWriteBackTest`.
