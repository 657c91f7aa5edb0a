# A cached `read` returned zeros in place of appended bytes

Found by the black-box test, and traced by an independent tester (a model).

**Symptom.** Once in 900 to 17,000 reads, when two mounts appended to a file and truncated it.

**Cause.** After a remote truncation, an append gave the kernel a size that the file never had, above a padded page. A
thread that had lowered the size also zeroed a page late, after the file had grown again.

**Fix.** [Size changes are serialized](../inode-sizes.md). A lowering waits for the last writer and first evicts the new
last page. Growth waits for every thread that may still drop pages. The reproduction then had no zeros in 341,823 reads.
The split between cached and direct reads is unchanged.

**Open.** By the source, [three windows](../../docs/mount-limits.md#files-that-grow-while-they-are-read) remain. None was
reproduced. The second now needs an append during the `truncate`, because the size is refreshed in the upcall before it
(`ExtensionEvictsAModifiedPageThatHidesARemoteAppend`). No further patch was built, for these reasons:

| Window | Why it stays |
| --- | --- |
| A preempted `sendfile` or `splice` | `filemap_splice_read` takes a reference to the page and then reads the size. An eviction does not wait for references, and a cached page causes no upcall, so the daemon does not know the thread. Each growth would have to wait for every runnable thread of the host |
| An extending `truncate` with a modified last page | The kernel blocks write-back (`fuse_set_nowrite`) before it sends the `SETATTR`, and until it has applied the size. The page therefore cannot be evicted first. A reply with the old size would give `SIGBUS` inside the extended file |
| A page fault during two resizes | The `READ` [must get zeros or an error](page-read-fails-during-resizes.md). An error is `SIGBUS` for the mapping, and readers share its page |

**Test.** `CachedReadsGetNoZerosDuringAppendsAndTruncations`. The black-box scenarios `truncate` and `follow`, and four
cluster tests, have cached readers again.

**Cost.** See [inode sizes](../inode-sizes.md#cost).
