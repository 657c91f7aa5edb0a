# A read and a fenced commit deadlocked after a lock had expired

Found with the random workload of an independent tester (a model).

**Symptom.** After a 19 s outage, `msync`, `close` and `write` of one file never returned, nor did unlocks of other files. One seed hung in 7 of 8 runs.

**Cause.** Before the fence refuses a commit, it waits for the RELEASE of each locking descriptor that may be closed, and so for that descriptor's READs.
A READ of buffered bytes was waiting for that commit.

**Fix.** The fence waits for those READs for 2 s, and then treats the descriptor as open, which refuses the change. None of 8 runs hung.

The fence also waited, without a deadline, for the RELEASE of its barrier. A second tester (a model) made 80,000 `POSIX_FADV_WILLNEED` calls in the outage,
and the mount deadlocked in 2 of 2 runs, because that RELEASE was queued behind 65,535 READs that waited for the commit. The 2 s now bound the whole wait.

**Test.** `ReadThatWaitsForAFencedCommitDoesNotDeadlock`, `ReadAheadThatFillsTheKernelsQueueDoesNotDeadlock`.

**Cost.** Such a commit fails after 2 s. A process that has closed an expired lock can still get `EIO` while that descriptor's read-ahead takes over 2 s.
