# Many locks or waiters on one file stalled other partitions

Found by an independent tester (a model).

**Symptom.** With 8,000 shared locks, or 1,000 holders and 1,000 waiters, calls in other partitions took up to 5.7 s and
leaders were replaced.

**Cause.** Each lock, each unlock, and each waiter after each change parsed the records of all holders.

**Fix.** `LockRangeIndex` caches a locked file's ranges in buckets by kind and length, so that a search is logarithmic.
It changes no stored data and no result. The waiters are examined once per apply batch.

**Test.** `FileLockTest.LocksAndWaitersDoNotReadEveryHolder`. `RandomLocksConflictAsTheirRangesDo` compares the index
with the plain rule.

**Cost.** 56 bytes of memory per locked range, for at most 4,096 files of a partition. The longest call in another
partition fell to 0.16 s.
