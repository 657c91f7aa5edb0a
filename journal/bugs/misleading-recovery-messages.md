# Two misleading messages around a forced recovery

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` said "removing a replica" while learners were promoted | Every move without a target counted as a removal | A move without a source or target lists its voters | `StatusCommandTest.DescribesAMoveThatAddsAndRemovesNoServer` |
| `force-recovery --accept-data-loss` said "unavailable" for a key that squashes root | The repair reports every failed scan so | The command refuses such a key first | `RootSquashTest` |

**Cost.** None expected. Not measured.
