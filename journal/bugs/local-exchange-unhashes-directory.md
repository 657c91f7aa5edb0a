# After a local exchange, a directory is briefly shown as deleted

**Found by** an independent tester (a model).

**Symptom.** After about 1 in 30 `RENAME_EXCHANGE` calls, while other threads of the mount resolved both names, `/proc/self/fd` ended with " (deleted)". It was correct again after 0.2 s.

**Cause** (inferred, not traced). The kernel revalidates a dentry without the locks of a rename. A thread finds the dentry before the exchange, and its `LOOKUP` returns the other directory. The kernel then unhashes that dentry, wherever it is by now.

**Still open.** A `LOOKUP` does not name the dentry that it revalidates. After the exchange, the daemon cannot tell that thread from one that has found the new dentry, and each needs another reply. It rehashes the dentry when the kernel repeats the lookup.

**Test.** `KnownIssueExchangeTest`, an expected failure.
