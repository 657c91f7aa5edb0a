# A test stored into a mapping that the daemon could have evicted

**Found by** CI: `MountRefusedWriteBackTest.CloseReportsTheLossAndReleasesLocks` died of `SIGBUS`.

**Cause.** The test resumed a daemon whose lock had expired, and then stored into its mapping of the locked file. The other mount's writable `open` had also revoked its registration. The daemon evicts the page once it learns of that, and refuses
the next page fault, as it refuses a `read`. The store usually came first. With a sleep of 1 s before it, 8 of 8 runs died. The product was right, and the test was wrong.

**Fix.** Each order has its own test. `CloseReportsTheLossAndReleasesLocks` keeps the daemon stopped until `close` has started the write-back.
`CloseAfterTheEvictionReportsTheLossAndReleasesLocks` waits for the refused page fault. Both keep the earlier expectations, and also require the file's old content.

**Check.** With a planted error reply to each write-back, which is the [original bug](munmap-stores-nothing.md), the first test failed in 4 of 4 runs. The second does not detect that bug.
Without it, both passed 96 of 96 runs, 24 at once.

**Elsewhere.** An independent reviewer (a model) inserted sleeps around the pauses, healed connections and mapped accesses of the other tests. A sleep of 10 ms failed `SyncfsReportsALostWriteOnce` in 8 of 16 runs,
because a write-back stored its page before the pause. Three tests of expired locks died of `SIGBUS` after a forced eviction. All four now store during the pause. Thirteen others now wait until `SIGSTOP` has taken effect, or send it earlier.
`FsyncReportsALostWrite` and `ReadAheadThatFillsTheKernelsQueueDoesNotDeadlock` fail if 1 s passes between their `write` and the next statement. They are unchanged, because the proposed replacements tested less.
