# A client that was killed in a lock wait delayed changes twice

Found by an independent tester (a model).

**Symptom.** Changes waited about 350 ms at the kill, and 390 ms again a second later.

**Cause.** The leader renewed a lease when a request finished, and a lock wait finishes after a second.

**Fix.** The lease and the session's activity count from the request's arrival. The client always counted from its send
time.

**Test.** `LeaseTest.LockWaitOfASilentClientDoesNotRenewItsLease`.

**Cost.** None.
