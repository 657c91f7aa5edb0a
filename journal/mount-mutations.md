# The cost of mutations through a mount

`publish` with one thread took 14 ms per file, and `tar`, `cp` and `rsync` were slower than on CephFS, which acknowledges before it
stores. A temporary log line for each upcall and request gave these counts at c7f533c. The tree had 634 files in 30 directories.

| Per file | Calls | Upcalls | Commits before | Commits after | Queries |
| --- | --- | --- | --- | --- | --- |
| `tar x` as root | create, write, `futimens`, `fchown`, `fchmod` | 17 | 5.2 | 3.2 | 0 |
| `cp -a` | create, write, `futimens`, `fchmod` | 39 | 4.2 | 3.2 | 1 |
| `rsync -a` | create, `fchmod`, write, close, `utimensat`, `chmod`, rename | 37 | 6.2 | 5.2 | 0 |
| `git clone` | create, write, `fstat` | 23 | 2.3 | 2.2 | 0 |
| `rm -r` | unlink | 6 | 1.0 | 1.0 | 0 |
| `publish` | create, write, `fsync`, rename, read elsewhere, unlink | 48 | 4, one of them across partitions | 4 | 6 |

No timer, gate hold or sleep was on these paths, `fsync` and `close` already shared one commit, and only the directories of the top two levels
changed partitions. So the cost is the commits, then the queries and recalls, which the kernel makes worse by holding a lock during most of them.

## Fewer commits

**Buffered writes and an attribute change are one command.** `futimens` first had to store the data, or the write would replace its
time. A write may now carry the change. If the server refuses either part, neither is applied and the client sends them separately, so a
refused `chmod` cannot discard data. This saves one commit per file for `tar` and `cp`.
The simulator sets times after buffered writes, and caught a server that ignored the change within 8 seeds.

**A `chown` or `chmod` without effect needs none.** `tar` as root sets the owner that the file has, and `rsync` the mode. POSIX still
marks the change time, but at the file system's granularity: a kernel with coarse timestamps leaves it unchanged within a tick. The mount answers
from its leased attributes if it has created the file, set the change time within 4 ms, and not returned it from `stat`. The answer is then a
linearizable read of a durable state. This saves one commit per file for `tar` and `rsync`.

Deferring the create or the attributes until `close`, as CephFS does under an exclusive capability, would give one commit per file. It was
not built, because an acknowledged operation must survive the client's crash.

## No query under the kernel's locks

The kernel looks up the name of a create, the target of a rename and the name of an unlink while it holds the directory's lock exclusively,
and for a rename between directories also the mount's rename lock. A directory that several clients change has no cached listing, so each
lookup was a request: 2.5 per published file, and 0.5 more for attributes in another partition.

| Option | Result |
| --- | --- |
| Answer such a lookup with `ENOENT` and let the server decide | Not built. Nothing marks the last component of a path, and reading the caller's path can fault on the mount itself. A false `ENOENT` for a cached name detaches mounts on it |
| Keep busy listings current by updates instead of recalls | Not built. Every change would wait for every client that polls the directory |
| Predict the names and fetch them during an earlier commit (chosen) | The same number of requests, but none of these under a lock. A wrong prediction costs a request and cannot change an answer |

`OperandPrefetcher` learns how temporary names map to final ones, the stride of numbered names, and whether renamed files are soon removed. Each
predictor acts only after it has been right, and stops within 64 misses. Random final names get no prediction.

## No recall before an unlink

The reader of a published file kept its grants, so the unlink waited for a recall, or two if entry and object were in different partitions.
Not granting would cost the reader a request for each of its five upcalls. A release message would cost as much as the acknowledgement.
So the release joins the next request to that partition, once files of the directory have been recalled after one use.
`recall_waits` per published file fell from 1.48 to 0.11 with one thread (about 150 files, so mostly the learning), and was 0.18 with 64.

## Upcalls that cannot be saved

| Idea | Finding |
| --- | --- |
| `FOPEN_NOFLUSH` for readers | `FLUSH` is the only upcall that ends a process's `fcntl` locks, and the flag is fixed before any lock is taken |
| `FUSE_HANDLE_KILLPRIV_V2` | `fuse_direct_write_iter` does not ask for `security.capability`, and writers use direct I/O. The one such `GETXATTR` per file of `tar` belongs to `chown` |
| Flush before the rename lock | Every traced program closes its file first, so the rename has nothing to flush |

A rename of a directory with subdirectories still stores all of the mount's buffers. Finding the files below it is easy, but another client
could move one more there before the rename commits, and only a condition on every directory of the subtree would exclude that.
