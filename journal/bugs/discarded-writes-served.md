# A client served its own writes after a forced recovery had discarded them

Found by an independent tester (a model).

**Symptom.** A running mount showed 600,000 bytes of its lost write, while new mounts showed the 300,000 that survived.

**Cause.** A commit can overtake a query, so the client replaced a reply by its own last commit if that had a later
change time. A forced recovery lowers change times.

**Fix.** A commit replaces a reply only if it arrived after the query started.

**Test.** `WritesThatAForcedRecoveryDiscardedAreNotServed`. `AttributesThatACommitOvertookKeepItsSize` started its query
after the commit, and so asserted the bug. It now starts it before.

**Cost.** None.
