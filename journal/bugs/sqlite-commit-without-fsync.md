# SQLite lost commits at a quota or a lock's expiry

**Symptom.** With `synchronous=NORMAL` in WAL mode, or `OFF` in any mode, `COMMIT` succeeded at a quota, its rows were missing, and the database could be corrupt for good. A lock's expiry lost a commit too.
No process or host had crashed. An independent tester (a model) found it.

**Cause.** In those modes a commit is a `write` and an unlock. The mount buffered the write, the unlock met the error, and SQLite ignores the result of an unlock.
The WAL index then listed frames that the log lacked.

**Fix.** The mount stores each `write` to a file that it has locked before the call returns. SQLite does not lock its journal or its log, so while the mount has any lock,
the same holds for a file whose name ends in `-journal` or `-wal`. The name comes from the creation, or from one query per descriptor. A name that cannot be read counts as a match.

A later tester (a model) showed the same loss with SQLite's `unix-dotfile` VFS, which takes no file lock. An `O_RDWR` descriptor therefore needs no lock for that match, and also matches by SQLite's header.
The `open` makes that match. At first the first write did, which then could not be buffered during an outage (`MountMappedStoreTest.BlockedEvictionsDelayNoOtherFile`).
An `open` of an existing file pays for two queries.

The WAL guard does not count the failures of the log. SQLite now sees each of them before it updates the index, so other connections can go on.

**Cost.** One commit per `write` to such a file, also for programs such as HDF5 that hold a `flock` on their output. Small writes are then as slow as with `O_DSYNC`.

**Tests.** `MountDatabaseCommitTest`.

An earlier tester's script for expired locks expects `EIO` from the former holder's `fsync`, because its buffered write was lost. That write is now stored before it returns, so `fsync` succeeds. The script's other three checks pass.
