# The mapped stores of an orphaned holder were not fenced

Found by an independent tester (a model).

**Symptom.** In `flock lock sh -c 'job &'`, the job's `msync` after the expiry overwrote the next holder's bytes.

**Cause.** A write-back depended on the locks of the ancestors of its openers. The locking process had exited.

**Fix.** A write-back records an opener as a holder if it has a file with a `flock` lock open that neither it nor an
ancestor has opened. A process that opened that file itself, to read it or to wait for the lock, keeps its stores.

**Test.** `MappedStoreOfAHolderThatHasOutlivedTheLockingProcessIsFenced`.

**Cost.** Not measured: one scan of an opener's descriptors at its first write-back under a lock, and one per write-back
while a lease is unconfirmed.
