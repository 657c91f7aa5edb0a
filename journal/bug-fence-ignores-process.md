# The write fence did not know the process of a thread

Found by an independent tester (a model).

**Symptom.** The expiry of an unrelated lock discarded an exited thread's write, with `EIO`. And a process that had closed
a descriptor which `flock(1)` had locked overwrote the next holder's data.

**Cause.** Holders were read from `/proc` at the commit, when the thread or the descriptor was gone.

**Fix.** The mount records the process of each thread at its call. An exited thread is unrelated to a lock if its process
runs, is no holder, and neither took the lock nor opened its descriptor. While the unlock of a closed descriptor waits,
the writes of those two processes are stored after an expiry only if the content is unchanged.

**Open.** The writes of an unrelated process that is blocked in its exit get that condition too.

An independent tester (a model) found two cases in which a buffered write overwrites the next holder's synced data after
an expiry, and `fsync` succeeds. No fix has been tried. The expected failures are in `KnownIssueWriteFenceTest`.

- A process that is no holder writes after the holder through the same open file description. The commit checks only the
  description's last writing thread (`LaterWriterOfASharedDescriptorDisablesTheFence`).
- A child writes, and then closes a lock descriptor that it has inherited. After a close, the mount remembers only the
  processes that opened and locked the descriptor (`CloseOfAnInheritedLockDescriptorDisablesTheFence`).

The tests write from main threads. Both cases also occur if the last writing thread has exited. Those variants are
regressions, which a reading of the code attributes to this fix.

**Test.** `ExpiryKeepsTheWriteOfAnExitedThreadOfAnotherProcess`, `CloseOfADescriptorThatAChildHasLockedKeepsTheFence`.

**Cost.** Not measured: after a mount's first lock, one `tgkill` per change, and one read of `/proc` per new thread.
