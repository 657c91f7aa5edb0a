# SQLite in WAL mode lost a commit on a full disk

Found by an independent tester (a model). Release 41a3df7 has it too.

The fix below was later replaced by [copies of the pages](lmdb-lock-file-loses-stores.md), together with its first two tests.

**Symptom.** The disks filled between the `fsync` of the log and the writer's unlock. The commit succeeded, and the next writer overwrote it.

**Cause.** The unlock writes back and drops the pages of the WAL index. That write got `ENOSPC`, so the index reverted.
SQLite never syncs the index, and so never saw the error.

**Fix.** After an index has lost a write, `fcntl` locks on it and on its database give `EIO` until all its users have closed it. The next user rebuilds
it from the log. The database is included because the last user's checkpoint locks only that, and then deletes the log.
Keeping the pages would avoid the error, but the kernel treats them as clean after the write-back, and may drop them at any time.

A second tester (a model) showed that a transaction that already holds its lock continued on the reverted index: 2,535 of 4,000 rows lacked updates
after its commit. Reads and writes of the database and its log now fail too, and the database's pages are dropped before the index's are filled again
(`OpenTransactionFailsAfterItsWalIndexHasLostAStore`). Failing only the log's `fsync` would miss `synchronous=NORMAL`, and readers.
Three threads that reconnected after each error kept the index open, and so got errors for the whole run of 45 s.

**Test.** `WalIndexThatLostAStoreGrantsNoLockUntilItIsClosed`. The tester's script now stops at the next writer's error. A copy that repeats that insert
after closing the other connection kept all rows in three runs, as did three runs of the tester's load.

An opener had died of `SIGBUS` if the writes that extend the index were lost. It now reports `database is locked`
(`SqliteReaderInWalModeGetsAnErrorInsteadOfSigbus`, and four runs of the tester's script).

**Cost.** Readers get the error too. Each lock, read and write makes two hash lookups; not measured.
