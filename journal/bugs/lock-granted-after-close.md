# A lock that was granted after its close was never released

Found by an independent tester (a model).

**Symptom.** A thread closed a descriptor on which another waited in `F_SETLKW`. The mount held the lock after the process
had exited.

**Cause.** The FLUSH removed the owner's descriptor before the grant, so the RELEASE found nothing to unlock.

**Fix.** The grant records the descriptor again.

**Test.** `MountAbandonedLockTest`.

**Cost.** None.
