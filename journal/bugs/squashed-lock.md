# A root-squashed key could lock a file that only root may open

Found by an independent tester (a model), by reading.

**Symptom.** `set_lock` with such a key succeeded on root's private file, and so could block root's jobs.

**Cause.** A lock is taken through a descriptor, so the server checked no permission.

**Fix.** With feature version 4, a partition refuses that lock. It judges by the file alone, because lock requests carry no user,
and the host could state any user and group except 0. Unlocking always works.

**Test.** `SquashedLockTest.FileThatOnlyRootMayOpenCanOnlyBeUnlocked`.

**Cost.** One comparison per lock.

## What root squash and revocation still do not prevent

Reads of chunks have [a check of their own](squashed-chunk-read.md).

| Gap | Why it stays |
| --- | --- |
| A modified client uses another's client id, which [no reply reveals](client-id-disclosure.md) | Ids would have to be tied to keys. A running client changes its key in a rotation and must keep its locks and retries, so that needs an identity that outlives keys |
| A cut-off server accepts a revoked key | It cannot tell a revocation from an outage of the control group. Refusing all keys would turn each such outage into one of every partition |
| A flood of handshakes starves new connections | A server cannot tell a key holder from others before the handshake |
