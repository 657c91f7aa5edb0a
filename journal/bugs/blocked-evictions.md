# One unavailable file blocked locks on all others

Found by an independent tester (a model).

**Symptom.** With two of five servers down, 5 of 5 locks in healthy partitions hung.

**Cause.** Each descriptor of the unavailable file started an eviction, and those took all 8 threads.

**Fix.** The descriptors of a file share an eviction, and the pool doubles while all its threads are blocked. A thread
per eviction was tried first: one directory rename then started 1,500. The limit on background upcalls is now the
largest possible, so the write-backs of one file cannot take all slots.

**Test.** `BlockedEvictionsDelayNoOtherFile`, `EvictingManyFilesStartsFewThreads`.

**Cost.** Up to 20 ms per doubling.
