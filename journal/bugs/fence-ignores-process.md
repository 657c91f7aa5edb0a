# The write fence did not know the process of a thread

Found by an independent tester (a model).

**Symptom.** The expiry of an unrelated lock discarded an exited thread's write, with `EIO`. And a process that had closed
a descriptor which `flock(1)` had locked overwrote the next holder's data.

**Cause.** Holders were read from `/proc` at the commit, when the thread or the descriptor was gone.

**Fix.** The mount records the process of each thread at its call. An exited thread is unrelated to a lock if its process
runs, is no holder, and neither took the lock nor opened its descriptor. While the unlock of a closed descriptor waits,
the writes of those two processes are stored after an expiry only if the content is unchanged.

That left two gaps, so [another rule](fence-decided-at-commit.md) has replaced it.

**Test.** `ExpiryKeepsTheWriteOfAnExitedThreadOfAnotherProcess`, `CloseOfADescriptorThatAChildHasLockedKeepsTheFence`.

**Cost.** Not measured: after a mount's first lock, one `tgkill` per change, and one read of `/proc` per new thread.
