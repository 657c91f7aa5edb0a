# A burst of calls after missed recalls saturated the leader

Found by an independent tester (a model).

**Symptom.** 50,000 concurrent calls of a client with 8,000 missed recalls took up to 30 s and 3 GiB, with timeouts and
elections.

**Cause.** Every response carried all unacknowledged recalls, and a queued request cannot acknowledge any.

**Fix.** A response to a call carries the oldest 64, with a sequence number that says so, and then has no grant and no
lease. The protocol already allowed that, so earlier clients gain too. A first version also stopped recording grants and
sent a notification; it was dropped because two tests of the backlog's overflow no longer reached it.

**Test.** `LeaseTest.ResponseCarriesABoundedPartOfARecallBacklogAndNoLease`.

**Cost.** Such a client gets no lease from its calls until the backlog is drained, at most 128 round trips. The burst
takes 1.0 s and 39 MiB.
