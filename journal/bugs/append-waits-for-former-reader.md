# Each append after a remote truncation waited for a former reader

Found by an independent tester (a model), in the fix of [append-raises-lowered-size.md](append-raises-lowered-size.md).

**Symptom.** A process read a file through the page cache, closed it, and computed at nice 19 on a busy processor. After another mount's truncation,
appends took 1 to 8 s each, and up to 103 s while a third process had page faults in the file.

**Cause.** Such an append polls up to 50 times for cached reads. Each poll waited twice until every runnable thread that had ever read the file had used another 1 ms of CPU time.

**Fix.** That time now counts across polls and appends, until the thread's next upcall for a read.
Skipping the wait for a file without a cached descriptor was undone: `splice` then got zeros in 9 of a tester's 32 loads.
The thread stays in `readers`, because the eviction of padding needs progress after that eviction.

**Remaining wait.** One or two appends still wait for that 1 ms: up to 2.6 s in the tester's case (three runs).
`/proc` does not show whether a runnable thread is inside `read`, and a deadline would let a starved reader get zeros.
Even with the wait skipped, 7 of 180 appends took 0.2 to 2.3 s, and 4 of 120 took 0.2 to 1 s before either fix. The likely cause, which was not traced, is the wait after the eviction of padding.

**Test.** `AppendsAfterRemoteTruncationsDoNotEachWaitForAStarvedFormerReader` failed three of three runs without the fix.
`CachedReadsGetNoZerosDuringAppendsAndTruncations` passed 80 of 80 with it.

**Cost.** One allocation per thread and wait. Not measured.
