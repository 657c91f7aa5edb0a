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

A second tester lost commits in two ways, because only the shared lock was checked. LMDB first tries an exclusive lock, and
initializes the lock file only if it gets that.

- A standby failed that attempt against a crashed host, and was admitted when the host's locks expired. It trusted a lock
  file whose last stores were lost.
- A paused reader initialized the lock file from old pages of the data file.

The exclusive attempt now takes the mount's lock and refreshes the data file, and a descriptor that it refuses gets no shared lock.
The mount's locks also conflicted with a program's own `flock` of either file, so they are now `fcntl` locks of the last byte.
Those conflicted with `lockf`, so the locks of a mount's callers end one byte earlier.

A review found that the exclusive attempt was not checked if the lock file was empty when the opener last saw it. Another mount could
initialize it, commit and close in between, and the opener then mapped old pages. Checking after the grant, which refreshes the size
(edb3700), gave two orders of locking: with a crashed creator, a tester (a model) lost commits in 53 of 90 databases. Every exclusive attempt
now reads the magic number first, whatever the cached size.

An empty lock file has no magic number, so deleting `lock.mdb` still lost commits. With LMDB 0.9.24, four processes on two mounts incremented a counter for 10 s, opening the database
each time, while `lock.mdb` was deleted every 0.3 s. 42d504e stored 244 of 286, 266 of 305 and 126 of 179 commits. Four rules close that:

- After a successful exclusive attempt on a file with LMDB's name, the mount briefly locks the data file, which refreshes it.
- The mount's lock on the data file is exclusive, and its owner is the lock file. Users of two lock files therefore conflict.
- A shared lock needs a descriptor of the same mount that has initialized the lock file. This also covers a creator on another mount whose stores were lost.
- The lock file must still have a name once the mount has both locks. Checking before the locks stored 58 of 59 commits.

Two runs then stored 73 of 73 and 55 of 55. Three processes on one mount completed 90 and 136 such cycles, where 42d504e completed 137 and 216 at the same time.
That includes the cost of [the lock rules](../lock-scope.md#cost). With the longer cycles, two overlapping processes on one mount kept the other mount refused for most of a run.

**Open.** Other programs with a mutex in a mapping are not detected (`TwoMountsAcquireOneMutexInAMapping`). Mounts of
earlier releases do not take the lock.

**Test.** `MountLmdbTest`, `MountLmdbOpenerTest`.

**Cost.** Not measured: one read per shared or non-blocking exclusive lock of only byte 0. A mount's first `mdb_env_open` drops the data file's pages.
