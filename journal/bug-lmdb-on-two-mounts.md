# LMDB on two mounts was not refused

Found by a review.

**Symptom.** Writers on two mounts both got the database's mutex, without an error.

**Cause.** The mutex and the reader table are in a shared mapping of the lock file, which is not coherent across mounts.

**Fix.** No general rule was found: FUSE reports neither `mmap` nor a store, and a mapping with a mutex sends the same
upcalls as one with disjoint parts. But each user of LMDB takes a shared lock on byte 0 of the lock file. If that file has
LMDB's magic number and name, the mount takes an exclusive lock of its own. A conflict fails `mdb_env_open` with `EAGAIN`.
Waiting was rejected because a database may stay open for ever.

The first version admitted readers on several mounts. With LMDB 0.9.24, a tester (a model) showed that they deadlock on the
mutex of the reader table, and that two mounts that upgrade their locks keep refusing each other.

**Open.** Other programs with a mutex in a mapping are not detected (`TwoMountsAcquireOneMutexInAMapping`). Mounts of
earlier releases do not take the lock.

**Test.** `MountLmdbTest`.

**Cost.** Not measured: one read per shared lock of only byte 0. Each `mdb_env_open` drops the data file's pages.
