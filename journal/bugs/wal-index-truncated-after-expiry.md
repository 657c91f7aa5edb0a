# SQLite died of `SIGBUS` when another mount truncated its index

**Found by** reading the code, after [an earlier fix](lmdb-lock-file-loses-stores.md).

**Symptom.** A mount's locks expire, and the first user of the database on another mount truncates the `-shm` file. The old user's next access to its mapping raises `SIGBUS`, before the lock that would report the expiry.

**Cause.** The mount lowered the kernel's size, and a fault beyond that sends no upcall that the page copies could answer.

**Fix.** A remote truncation does not lower the kernel's size of an index of which the mount has page copies. Only one mount may use an index, so the truncation can only follow an expiry. `stat` still gives the real size.

**Test.** `WalIndexStaysMappedWhenAnotherMountTruncatesIt`.

**Cost.** None.

**What remains.** A successor has no page copies unless a write was lost, so `SIGBUS` is still possible after both an expiry and a takeover (`KnownIssueWalIndexTest`).
