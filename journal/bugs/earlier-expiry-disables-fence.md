# One expired lock disabled the write fence of later locks

Found by an independent tester (a model).

**Symptom.** While an idle process kept an expired lock, another job's buffered write was stored after its own lock had
expired, over the next holder's data.

**Cause.** While any lock was unconfirmed, a buffered write did not record its thread, so that an exited writer would not
count as a holder of that lock. No other lock could then fence it.

**Fix.** Every write records its thread. Each unconfirmed lock remembers the last 1,024 running threads that did not hold it.

**Test.** `MountEarlierExpiryTest`.

**Cost.** Not measured: while a lock is unconfirmed, each commit reads `/proc`, as each write already did.
