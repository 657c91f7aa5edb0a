# One blocked handle failed or starved its whole batch

Found by an independent tester (a model).

**Symptom.** `open_handles` of 50,000 files timed out while another client renamed them. With one partition down, all
1,000 idle handles of a healthy one failed with the few that depended on it, also in `resolve_paths`.

**Cause.** A batch needed an instant at which none of its 4,096 objects had an intent, and one unreadable ancestor
failed 64 paths.

**Fix.** With `skips_blocked_objects`, a batch answers what it can. The client repeats the rest while that makes
progress, and then lets each remaining handle wait in its own request, where its claim prevents starvation. A batch of
paths waits at most 250 ms for a partition, and 16 such batches run at once. Clients of earlier releases keep the old
behavior.

**Test.** `UnavailablePartitionTest.BatchOpensTheHandlesThatItsIntentsDoNotLock` and
`BatchResolvesThePathsThatDoNotPassIt`.

**Cost.** Further requests for blocked handles only. The starved call now takes 0.2 s.
