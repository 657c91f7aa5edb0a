# With two replicas, one disk from a discarded history stops its groups (open)

**Found by** an independent tester (a model).

**Symptom.** With `--replicas 2` and correct clocks, one disk was restored from a discarded history whose stores had been flushed. All 9 groups were unavailable
in 3 of 3 runs. `status` suggested a network fault, and `force-recovery` found no group to recover. Emptying that server's data directory ended the outage without loss.

**Cause.** Read from the code: a diverged follower drops every append. The intact voter therefore commits nothing, so it can neither serve nor rebuild that replica.

**Fix.** None was tried.

**Test.** `KnownIssueDivergedVoterTest`.
