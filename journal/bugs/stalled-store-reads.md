# Stalled reads of one store blocked calls and a partition

Found by an independent tester (a model).

**Symptom.** A call that waited for a row stayed blocked after the leadership had moved. A follower with that stall
could also win an election, and then neither served nor handed over.

**Cause.** The wait for rows did not end with the term. The policy that leaves a stalled disk ran only once the winner
had applied its first entry.

**Fix.** The wait is a task of the term, and the policy runs for a stalled winner too. Proposals and read barriers
already ended with the term.

**Test.** `RequestThatWaitsForARowEndsWithTheLeadership`, `ElectedLeaderThatCannotApplyHandsOver`.

**Cost.** Not measured: one more coroutine per request that misses the cache.
