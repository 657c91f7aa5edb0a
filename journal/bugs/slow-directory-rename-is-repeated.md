# On slow servers, a library's rename of a directory runs several times

**Found by** the simulator (`projects` 67000516, at 69046e8d).

**Symptom.** With one link cut and no other fault, two renames of directories were the only running calls, and neither returned within the checker's 1.4 s. With a longer limit both finish, and the seed passes.

**Cause.** The request of such a rename lives for 100 ms, so that a killed process cannot publish its rerun. After a refusal, the next request lives longer by that refusal's latency.
On this seed's slow servers, one whole attempt takes about 600 ms. Each refused attempt gets one stage further, and the next repeats the barrier of 200 to 400 ms. Each rename was refused at least three times.

**Partial fix.** The leader runs such a request through all its stages, and refuses it only at its proposal. One refusal then gives the sender the time of a whole attempt, which is the lifetime that the repetitions approached anyway.
`MoveWithAShortLifetimeIsRefusedOnlyAfterItsLastStage` tests that. Of the `snapshots` seeds 73000040, 73000515 and 73000588, the last two then passed, on a changed schedule. The first still failed, with an exchange of two directories.

The change cannot commit an expired request, because each proposal and each staged prepare checks the expiry. A request that expires while it waits for the leases of a previous leader, or before a restart after a conflict, is still refused early.

**Open.** The rename still takes at least two attempts. A living sender could instead extend the request's expiry every 40 ms, which would also keep the window at 100 ms. That needs a new request, and was not built.
Two other fixes were rejected, because each widens the window in which a rerun's output can be published: lifetimes that grow beyond a measured latency, and a barrier whose result is kept for the next attempt.
The checker is not relaxed. One of 1,000 `projects` seeds failed in this way.
