# The cost of mutations through a mount

`publish` with one thread took 14 ms per file, and `tar`, `cp` and `rsync` were slower than on CephFS, which acknowledges before it
stores. A temporary log line for each upcall and request gave these counts at c7f533c. The tree had 634 files in 30 directories.

| Per file | Calls | Upcalls | Commits before | Commits after | Queries |
| --- | --- | --- | --- | --- | --- |
| `tar x` as root | create, write, `futimens`, `fchown`, `fchmod` | 17 | 5.2 | 4.2 | 0 |
| `cp -a` | create, write, `futimens`, `fchmod` | 39 | 4.2 | 3.2 | 1 |
| `rsync -a` | create, `fchmod`, write, close, `utimensat`, `chmod`, rename | 37 | 6.2 | 6.2 | 0 |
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

**A `chown` or `chmod` without effect still needs its commit.** `tar` as root sets the owner that the file has, and `rsync` the mode. For a while the
mount answered these from its leased attributes, if it had set the change time within 4 ms and not returned it from `stat`, as a kernel with coarse
timestamps would. That saved one commit per file, and was removed after a review. Another client may have read the change time, and each skipped
call restarted the 4 ms: after 100 ms of such `fchmod`s a second mount saw an unchanged time in 49 of 50 trials.
`ChmodAndChownToTheCurrentValuesAdvanceTheChangeTime` fails with the shortcut. The times of `tar` and `rsync` below were measured with it.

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

With 64 threads it gains 8%: 1,380 to 1,460 files/s against 1,280 to 1,350 without it. We expected more, but a lookup on loopback costs a fifth of a
commit. With one thread it first **lost** 20% (88 to 97 against 110 to 115, at d5f3152), for which no cause was found. After the one-round
commit it gave 119 to 139 against 110 to 141. It was not measured on separate machines, where each lookup is a round trip.

Two more requests went. A lookup whose file is in another partition now brings small content, which saves 0.5 per published file. And `cp -a` of a
tree that the same mount had written read each file from a server, because `fchmod` had dropped the cached content and only listed files were
prefetched. Marking created files too replaced 634 reads by 142 requests.

## No recall before an unlink

The reader of a published file kept its grants, so the unlink waited for a recall, or two if entry and object were in different partitions.
Not granting would cost the reader a request for each of its five upcalls. A release message would cost as much as the acknowledgement.
So the release joins the next request to that partition, once files of the directory have been recalled after one use.
`recall_waits` per published file fell from 1.48 to 0.11 with one thread (about 150 files, so mostly the learning), and was 0.18 with 64.
By itself it raised one thread from 75–86 to 88–97 files/s. With 64 the difference was within the noise.

## Wake-ups

On an otherwise idle virtual machine each handoff wakes a halted processor, and an upcall took 30 to 110 µs, depending on the host's other
load. That load also changed within runs, so only large differences count. `publish` with one thread, three runs of 2 s at e6d8b1e:

| Variant | Files/s | µs per upcall | Kept |
| --- | --- | --- | --- |
| Servers poll for 2 ms after a proposal | 119–139 | 55–64 | |
| The daemon always polls | 114–139 | 54–64 | No |
| Also, servers poll for 20 ms | 150–163 | 53–58 | Yes, as 10 ms. Proposals to one partition were over 2 ms apart, so polling had lapsed. One publisher keeps about 6 idle cores busy |
| Also, every loop polls | 154–164 | 46–53 | No |
| Instead, a `SCHED_IDLE` loop keeps the caller's processor awake | 138–269 | 36–56 | No. It must follow the caller through `/proc`, and could be starved while it holds that process's locks |
| Instead, caller and daemons share one processor | 170–273 | 28–39 | No. The daemon must not set its callers' affinity |

The daemon also polls for up to 1.5 ms for a response. That showed no gain at d5f3152 (88–97 against 82–99), where most commits took longer.

## Upcalls that cannot be saved

| Idea | Finding |
| --- | --- |
| `FOPEN_NOFLUSH` for readers | `FLUSH` is the only upcall that ends a process's `fcntl` locks, and the flag is fixed before any lock is taken |
| `FUSE_HANDLE_KILLPRIV_V2` | `fuse_direct_write_iter` does not ask for `security.capability`, and writers use direct I/O. The one such `GETXATTR` per file of `tar` belongs to `chown` |
| Flush before the rename lock | Every traced program closes its file first, so the rename has nothing to flush |

A rename of a directory with subdirectories still stores all of the mount's buffers. Finding the files below it is easy, but another client
could move one more there before the rename commits, and only a condition on every directory of the subtree would exclude that.

## Results and floors

32 virtual cores, 3 servers on one disk, 4 mounts, at ab4e3e1. The host was contended during two of three runs, so the table has all three,
with the uncontended one first. The earlier figures and the peers' are from other machines of that type.

| | Before | After | Target |
| --- | --- | --- | --- |
| `publish --clients 1 --seconds 2`, files/s | 71 | 247, 141, 79 | 390 |
| `publish --clients 64 --seconds 2`, files/s | 864 | 1,458, 1,339, 352 | 2,300 |
| `tar x`, s | 3.44 | 1.23, 1.48, 2.72 | 1.10 |
| `cp -a` | 5.49 | 1.58, 2.30, 3.82 | 1.73 |
| `rsync -a` | 6.65 | 2.11, 4.92, 4.40 | 1.76 |
| `git clone` | 2.91 | 1.19, 2.05, 1.76 | 1.27 |
| `rm -r` | 0.99 | 0.42, 0.90, 0.53 | 0.45 |

In the uncontended run a commit took 0.39 ms for the tools, so commits are 0.8 s of `tar` and of `cp`, and 1.3 s of `rsync`.

**One thread.** A file takes 4.05 ms. Its four commits take 2.07 ms (create 0.48, write 0.43, rename 0.57, unlink 0.58) and the reader's queries about 0.2 ms,
which limits the rate to 440 files/s even with free upcalls. The other 1.8 ms are 48 upcalls. The target leaves them 6 µs each.

**64 threads.** 50 of them share one output directory, whose lock each mount's kernel holds during 2.5 commits and 9.5 upcalls per file. At 5,700
commits per second one takes 1.2 to 1.4 ms, so the lock is held for about 3.6 ms. That permits 4 / 3.6 ms × 64 / 50 = 1,420 files/s, as measured.
The target needs commits of 0.7 ms at this load. Servers that always poll reach 1.05 to 1.2 ms, so we suspect the wait for a running sync.

| Variant with 64 threads, two or three runs each | Files/s | Server µs per operation |
| --- | --- | --- |
| Default | 1,380–1,460 | 670 |
| Servers poll for any number of clients | 1,590–1,720 | 1,500, and up to 6,000 on a contended host. Rejected |
| The daemon always polls | 1,410–1,530 | 650 |
| No reply threads | 1,390–1,530 | 650 |
| All three | 1,560–1,880 | 1,700 |
| `--kernel-cache attributes` | 1,320–1,330 | 710 |

The lock could be released during a commit by answering `ESTALE` and replaying the result when the kernel repeats the call. That was not built:
the repetition walks the path again, so after a concurrent rename one `unlink` could remove two files, or fail although it was applied.
