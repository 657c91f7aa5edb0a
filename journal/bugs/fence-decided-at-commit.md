# The write fence identified writers at the commit

Found by three independent testers (models), each after a repair of the previous one's find.

**Symptom.** An expired holder's write overwrote the next holder's synced data, and `fsync` succeeded, if a non-holder
then wrote through the same descriptor, the writer closed an inherited lock descriptor, or the upload outlasted the unlock.
Mapped stores, other PID namespaces and the children of an exited locking thread were not fenced at all. An unlock
skipped the mapping of a file that another thread had opened.

**Cause.** The commit asked `/proc` whether the description's last writing thread was a holder. By then the thread, its
descriptor or the lock could be gone.

**Fix.** While the mount has a lock, each write gets a `WriteOrigin` when it is accepted: a snapshot of the caller's
ancestors and open files, and a sequence number. It stays with the block. `LockFence` remembers each lock's holders and the
sequence number of its unlock, also after the release if it had expired. The commit compares the two without `/proc`.
A write-back has the origins of all the file's `O_RDWR` openers, and the unlock of an expired lock first evicts those
pages. Unidentified callers count as one process per user.

| Rejected | Reason |
| --- | --- |
| A list of locks in each block | Each write would take time and memory in proportion to the mount's locks |
| Only the leases in each block | A write under a shared lock that was released in time would be lost at a later expiry |
| Reading the descriptors at each write | They may be 50,000. A snapshot is reused for about 100 times what it took, unless a lock is unconfirmed |

Independent testers (models) found three regressions in the first version.

| Symptom | Fix | Test |
| --- | --- | --- |
| Processes that shared a descriptor needed a commit per write while anybody held a lock | An origin keeps only what makes its caller a holder, so equal locks share a block | `LockFenceTest` |
| An expiry discarded a job's mapped stores to a file that the holder only read | Only `O_RDWR` descriptors and writable mappings count, and unidentified openers have a user | `MappedStoreToAFileThatAHolderOnlyReadsIsStored` |
| An unlock dropped the pages of a descendant during its direct read into them | Undone for descendants and unidentified processes, unless the lock has expired. Only writing their pages back left a parent 5 SQLite commits in 8.8 s | `UnlockKeepsTheMappedPagesOfAnotherProcess`, `KnownIssueUnidentifiedUnlockTest` |

**The library** still fences only the locked file, because a call does not name its lock owner. Making the client the holder
of all its locks was tried. It [breaks documented programs](expired-lock-not-fenced.md#the-library).

**Limits.** A process that receives a locked descriptor over a socket is a holder only from its next snapshot, 20 ms
plus 1 ms per descriptor later. An unidentified holder is not fenced under another user id. Mapped stores are not fenced
for a process that has opened the lock file without locking it (`KnownIssueExpiredLockTest`), or an orphan with an OFD lock.

**Test.** `MountWriteFenceTest`, `MountExpiredLockTest`, `MountUnidentifiedHolderTest`, `MountUnlockMappingTest`,
`UploadThatOutlastsTheUnlockOfAnExpiredLockIsFenced`.

**Cost.** Not measured: reads of `/proc` at a process's first `O_RDWR` open, lock request and, while the mount has locks,
change. An idle unidentified holder of an expired lock stops the changes of that user's other unidentified processes.
