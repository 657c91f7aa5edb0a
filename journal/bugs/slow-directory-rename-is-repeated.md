# On slow servers, a library's rename of a directory runs several times

**Found by** the simulator (`projects` 67000516, at 69046e8d).

**Symptom.** With one link cut and no other fault, two renames of directories were the only running calls, and neither returned within the checker's 1.4 s. With a longer limit both finish, and the seed passes.

**Cause.** The request of such a rename lives for 100 ms, so that a killed process cannot publish its rerun. After a refusal, the next request lives longer by that refusal's latency.
On this seed's slow servers, one whole attempt takes about 600 ms. Each refused attempt gets one stage further, and the next repeats the barrier of 200 to 400 ms. Each rename was refused at least three times.

**Open.** No fix was tried, and there is no test. Two were rejected, because each widens the window in which a rerun's output can be published: lifetimes that grow faster, and a barrier whose result is kept for the next attempt.
The checker is not relaxed. One of 1,000 `projects` seeds failed in this way.
