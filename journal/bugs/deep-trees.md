# Very deep trees stalled a shard, or never finished

Found by an independent tester (a model).

**Symptom.** `resolve_paths` at depth 30,000 held a loop for 2 s and caused elections. It timed out at depth 20,000 in
alternating partitions, and so did a directory move to depth 270,000.

**Cause.** The resolver confirmed 64 chains without yielding. Both searches rescanned everything in each round, and
started over after 2 s. The ancestor search also cleared its cache, with what the running search had read, at 262,144
nodes.

**Fix.** Each round continues from the objects that the last one read, each read has its own timeout, eviction keeps
what running searches have read, and long chains are confirmed in the read scheduler's time slices. No depth limit was
needed.

**Test.** `DeepChainTest.SearchEndsAlthoughItExceedsTheCacheAndTheTimeoutOfARead` and
`DeepPathTest.ResolutionOutlastsTheTimeoutOfARead`.

**Cost.** One more traversal of cached nodes per directory move. Beside the deep calls, the longest call in another
partition took 0.12 s.
