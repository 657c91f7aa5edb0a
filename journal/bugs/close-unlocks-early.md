# A close released a lock before its holder's writes were stored

Found by an independent tester (a model).

**Symptom.** If the locking thread or `flock FD` had exited, closing the lock file waited only 2 s for the holder's
other files. The next holder read old data, and its synced write was then overwritten.

**Cause.** A regression of [the bound on unlocks](unlock-waits-for-unrelated-file.md), which then identified holders
by the descriptor that had just been closed.

**Fix.** That bound is deleted, because a wait is better than a lost write.

**Test.** `MountUnlockOrderTest.CloseKeepsTheLockOfAnExitedThreadUntilTheHolderHasStoredItsFiles`.

**Cost.** Such an unlock waits for a down partition to which any process of the mount has written under the lock.
