# A repeated write passed the fence of an expired lock

**Found by** an independent tester (a model).

**Symptom.** A write blocked under a lock, the lock expired and was closed, and the daemon was killed. The successor's repetition overwrote the data of the next holder.

**Cause.** The repetition got a new fence sequence, which followed the unlock and so depended on no lock.

**Fix.** While the client has locks, the first sequence of each upcall is saved, and every call of its repetition uses it. Without that record, as after a daemon of 0.2.0, the repetition precedes all inherited unlocks.
So a call that began just after the close of an expired lock can get a false `EIO` if the daemon also dies.

**Test.** `WriteStaysBehindALockThatHasExpiredAndWasClosed`.
