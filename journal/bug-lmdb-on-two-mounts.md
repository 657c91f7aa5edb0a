# LMDB on two mounts was not refused

Found by a review.

**Symptom.** Writers on two mounts both got the database's mutex, without an error.

**Cause.** The mutex and the reader table are in a shared mapping of the lock file, which is not coherent across mounts.

**Fix.** No general rule was found: FUSE reports neither `mmap` nor a store, and a mapping with a mutex sends the same
upcalls as one with disjoint parts. But each user of LMDB takes a shared lock on byte 0 of the lock file. If that file has
LMDB's magic number and name, the mount takes a lock of its own, which is exclusive once the data file is open with
`O_RDWR`. A conflict fails `mdb_env_open` with `EAGAIN`. One mount at a time, as for SQLite, was rejected because many
hosts read one training set. Waiting was rejected because a database may stay open for ever.

With LMDB 0.9.24, with and without `MDB_NOSUBDIR`, a second mount was refused beside a writer. Two writers on one mount and
readers on two mounts worked, and a counter had every increment.

**Open.** Other programs with a mutex in a mapping are not detected (`TwoMountsAcquireOneMutexInAMapping`). Mounts of
earlier releases do not take the lock.

**Test.** `MountLmdbTest`.

**Cost.** Not measured: one read per shared lock of only byte 0. A mount's first user drops the data file's pages.
