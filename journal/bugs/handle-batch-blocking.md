# One blocked handle failed or starved its whole batch

Found by an independent tester (a model).

**Symptom.** `open_handles` of 50,000 files timed out while another client renamed them. With one partition down, all
1,000 idle handles of a healthy one failed with the few that depended on it, also in `resolve_paths`.

**Cause.** A batch needed an instant at which none of its 4,096 objects had an intent, and one unreadable ancestor
failed 64 paths.

**Fix.** With `skips_blocked_objects`, a batch answers what it can. The client repeats the rest in batches.
While those answer nothing, up to 16 handles wait in requests of their own, where their claims prevent starvation. Clients of
earlier releases keep the old behavior. The first version skipped a partition after 250 ms and sent 16 batches at once.
A second tester showed that this collapsed under load, with over half of 800,000 paths failing, and that blocked handles
used up the time of later ones. A batch now skips only a partition that has timed out or failed its probe.
A third tester showed that sending every skipped handle singly made 76% of 800,000 paths time out after an outage of 3 s,
and as many while a common ancestor was renamed every 10 ms. A batch therefore also confirms a changed path up to 8 times,
and waits for an intent on a directory unless that is 500 ms old.

**Test.** `UnavailablePartitionTest.BatchOpensTheHandlesThatItsIntentsDoNotLock`,
`BatchResolvesThePathsThatDoNotPassIt`, `PathsAreResolvedInBatchesAfterAnOutage`,
`ManyBlockedHandlesDoNotUseUpTheTimeoutOfALaterOne` and
`PathBatchTest`.

**Cost.** Further requests for blocked handles only. Batches of paths wait for the first 2 s of an outage. The starved
call now takes 0.2 s.
