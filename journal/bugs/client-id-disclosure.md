# A lock test revealed the holder's client id

Found by a review of the documented limits (a model).

**Symptom.** A modified client could release another client's locks and replace its stored replies. A root-squashed key
could also test locks on a file that only root may open.

**Cause.** Requests name their client by a random 64-bit id that no key is tied to. The reply to a lock test carried the
holder's id, although a client only compares it with its own.

**Fix.** The reply has the id only if it is the sender's. No other reply to a client has a foreign id. A squashed test
of a file that is private to root is refused. Tying ids to keys was rejected, because a key rotation must keep a
client's locks and retries.

**Test.** `ConflictRevealsNeitherAnotherClientNorALockOnAPrivateFile`.

**Cost.** None.
