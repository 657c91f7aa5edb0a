# A past clock error failed the retries of new clients

**Found by** an independent tester (a model).

**Symptom.** A clock was days ahead for over an hour, and is right again. A new client's first change then fails with an unknown outcome whenever one attempt is lost.

**Cause.** The expiry of a session with future send times moves the partition's horizon into the future. A refused mutation gets a later send time, but only if no earlier attempt can have been executed.

**Fix.** The refusal also says for how long the replica has expired no session, by its monotonic clock. If that is over twice the age of the call, an executed attempt would still have its reply, so the client stamps the mutation again.

**What remains.** The error stays if a session expires during the call, if the new leader has only just started, or with leases off.

**Tests.** `RouterTest.MutationIsRestampedAfterALostAttemptIfNoSessionHasExpiredSince` and `SessionRetentionTest`.
