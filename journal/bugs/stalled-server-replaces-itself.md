# A stalled server became lost although nothing could replace it

**Found by** `SlowSyncTest`, after an unrelated change had shifted its random numbers. With syncs of 10 s it failed for 4 of 24 seeds.

**Symptom.** One of three equally slow servers became lost and then active again. Its leaderships moved each time, the new leaders had to learn the commit latency again, and a rename took over 1,000 s.

**Cause.** A server is given up only if a spare can take its replicas. A stalled server still answers, so it counted as the spare for its own replicas.

**Fix.** The spare must be another server. The test then passed for 60 of 60 seeds.

**Test.** `StalledTargetTest.IsNotItsOwnReplacement`.
