# A cached read gave a zero behind a READ that had not arrived

**Found by** the simulator: `resizes` seed 66000118 at 3179a259.

**Symptom.** A cached read gave a zero at the old end of a file to which another mount had appended.

**Cause.** The reader held the padded last page, and slept on the next one, which a truncation had left without data. A growth lets the `READ` of such a page finish, and then waits for the readers again.
But the daemon saw the sleep in `/proc` while that `READ` was still in the kernel's queue. It knew of no `READ` and raised the size, so the reader copied the padding.

**Fix.** After the wait for the readers' threads, the daemon sends a `FUSE_NOTIFY_RETRIEVE`, whose answer follows every upcall in that queue. An extending write through the page cache
and an append beyond the end drew the same conclusion, and have the same step. No test has failed for those two.

**Cost.** One more exchange with the kernel for each growth that waits for readers. Not measured.

**Test.** `CachedReadRaceTest.ReaderThatSleepsOnAQueuedReadGetsNoPadding`, on the kernel model. The fix changes the schedule of the seed, so its pass proves nothing.

**What remains.** The page may be locked by a preempted thread that the daemon [does not count as a reader](../limit-cached-zeros.md).
