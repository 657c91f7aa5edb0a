# A blocked system call took effect after an eviction and a readmission

Found by an independent tester (a model).

**Symptom.** `open(O_TRUNC)`, `unlink` and `rename` that blocked on a disconnected host before `host evict` changed the rerun's output after `host readmit`.

**Cause.** The call waited in a `LOOKUP` or `GETATTR`. The client then learned the new epoch, so the call's next upcall counted as a new change.

**Fix.** `EvictionGuard` gives a change the evicted epoch if its system call began before the client learned of the eviction, or if it follows a blocked upcall of any thread within 2 s.
The second rule needs no `/proc`, and covers calls that wait in the kernel for a directory's lock. Its cost is that a new change in those 2 s gets `EIO` too.

**Rejected.** Failing the blocked `LOOKUP`: after `EIO` in a revalidation, the kernel drops the dentry and looks the name up again, so the call continues.

**Later.** The timers of calls were [deleted](../lapse-guard.md). `EvictionGuard` now follows a thread's waits of 0.1 s by itself, for every kind of change and without `/proc`, and saves its times for a successor.

**Open.** [Two cases](../../docs/eviction.md#blocked-system-calls) remain. No upcall shows where a system call begins, so the daemon cannot tell a stopped thread's old call from a new one.

**Test.** `EvictedCallTest`, with identified and unidentified callers.
