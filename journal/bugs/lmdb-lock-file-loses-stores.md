# LMDB lost confirmed commits after a full disk

Found by an independent tester (a model).

**Symptom.** An idle reader kept the environment open while a job ran into `ENOSPC`. After space was freed, a rerun's commit succeeded, and a new mount lacked its key.
The same tester found that a `SELECT` on a SQLite database in WAL mode failed after 10 s on a full disk, and kept failing until every connection was closed.

**Cause.** A full disk also refuses overwrites. The write-back of `lock.mdb` was lost, so its page returned to an old transaction id, from which LMDB selected the wrong meta page.
SQLite's index was [guarded](wal-index-loses-stores.md) against that by refusing all further use, and even a reader stores to the index.

**Fix.** Only one mount uses such a file at a time, and its first user rebuilds it. So the servers need not have its pages. The daemon keeps a copy of each page that it writes back, and once the file has lost a write,
reads return the copies. They are then also saved for a takeover. The next exclusive user discards them.
A new lock file is recognized by the magic number in its first write-back, which may be refused too.

Refusing the database now remains only for an index that a daemon of 0.2.0 has damaged before a takeover, and covers LMDB too.

SQLite reads its index before it requests a lock, so it died of `SIGBUS` after an expiry, when page fills fail. A failed fill of that index now returns the copy, and the lock gives `EIO`.
LMDB gets no such copy: its readers request no lock, and would read an old snapshot without an error.
`SIGBUS` remains possible for a page without a copy, as after a takeover. A shorter index [no longer causes it](wal-index-truncated-after-expiry.md).

**Tests.** `FullDiskLmdbTest`, `WalIndexKeepsARefusedStoreUntilItIsClosed`, `WalIndexStaysMappedAndGrantsNoLock`. The refusal after a takeover from 0.2.0 has none.

**Cost.** One more copy of each index in the daemon. After a loss, each lock and write of the index saves all its pages again, until it is closed. Not measured.
