# A SQLite connection kept failing after a quota had refused its index

**Found by** an independent tester (a model).

**Symptom.** After one refused growth of the `-shm` file, an open connection got `SQLITE_IOERR_SHMSIZE` although the quota had been raised.

**Cause.** SQLite grows the index by writing one byte to each new page. A failed write counts as a loss, which fails every later write of the descriptors that were open.

**Fix.** A `write` to an index in use is stored without its descriptor. Its failure is no loss, and a lost write-back does not fail it. SQLite gets the error of each such write, and rebuilds the index at its next first use.

**Test.** `IndexGrowsOnceAQuotaNoLongerRefusesIt`.

**Cost.** None: a write to a locked file was already stored before it returned.
