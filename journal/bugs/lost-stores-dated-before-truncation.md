# Another mount published a file whose mapped stores were lost

Found by an independent tester (a model).

**Symptom.** A file was truncated to zero and then filled through a mapping. Its write-back was refused, but another mount's `rename` returned 0.
The refusal came from the expired lock of an idle process that also had the file open, or from an earlier loss on the mapper's descriptor.

**Cause.** The partition ignores a loss that precedes the last truncation. The report of a write-back had the last confirmed change time, which
stops advancing while an opener's lock has expired, and otherwise lags by up to one poll.

**Fix.** Each write-back records its estimated arrival time, plus 1 s for the error of the estimate, before anything can refuse it. A report of a loss has at
least that time. Stores that only an expired holder can have made are exempt, so that they do not block the next holder's output: those to a file whose
`O_RDWR` descriptors were all opened by such holders. The first version also exempted each file with an expired lock of its own, even a reader's.
The same tester found that (`StoreThatAReadersExpiredLockRefusesBlocksPublication`).

**Open.** The exemption also covers stores that follow the truncation, so another mount can publish the file without them. The holder's `msync` gives `EIO`
(`LostStoreOfTheOnlyWriterDoesNotBlockARemoteRename`, an expected failure). The daemon does not know the time of a store, and no fix was tried.
Another tester (a model) showed that the truncation may also precede the expiry, because the lock is checked at the write-back
(`LostStoreBetweenATruncationAndTheExpiryDoesNotBlockARename`). In another PID namespace, a mapper without a lock is exempt too, because one user's processes count as one holder.

**Rejected.** The time at which the page was read: a store can follow a truncation that the page precedes.

**Test.** `RefusedStoreOfAProcessWithoutALockBlocksPublication`, `StoresThatAreDroppedAfterARefusedWriteBlockPublication`.
`StoreUnderAnExpiredLockOnTheFileDoesNotBlockTheRerun` and `MappedStoreBeforeTheUnlockDoesNotAffectTheRerun` cover the exemption.

**Cost.** No additional requests; time not measured. An expired holder's late write-back blocks a rerun's publication if a process without that lock has opened
the file with `O_RDWR` on the same mount (`IdleOpenerMakesTheRerunOfAnExpiredHolderUnpublishable`, an expected failure). That is a regression of this fix.
