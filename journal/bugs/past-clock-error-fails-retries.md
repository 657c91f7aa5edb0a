# A past clock error failed the retries of new clients

**Found by** an independent tester (a model).

**Symptom.** A clock was days ahead for over an hour, and is right again. A new client's first change then fails with an unknown outcome whenever one attempt is lost.

**Cause.** The expiry of a session with future send times moves the partition's horizon into the future. A refused mutation gets a later send time, but only if no earlier attempt can have been executed.

**Fix.** The refusal also says for how long the replica has expired no session, by its monotonic clock. If that is over twice the age of the call, an executed attempt would still have its reply, so the client stamps the mutation again.

**Second attempt.** The error stayed if a session expired during the call, or if the leader had only just started. But a leader expires only a session that has sent nothing between two of its passes, which are 15 minutes apart.
The refusal now adds that interval, so it covers every call of under 7.5 minutes. A leader of feature version 4 expires in one pass, so the addition needs version 5.

**What remains.** The error stays for a longer call, and with leases off, where no answer may depend on the rate of a clock. `KnownIssueSessionRetentionTest` shows the second case.

**Tests.** `RouterTest.MutationIsRestampedAfterALostAttemptIfNoSessionHasExpiredSince` and `SessionRetentionTest`.
