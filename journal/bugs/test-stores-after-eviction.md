# A test stored into a mapping that the daemon could have evicted

**Found by** CI: `MountRefusedWriteBackTest.CloseReportsTheLossAndReleasesLocks` died of `SIGBUS`.

**Cause.** The test resumed a daemon whose lock had expired, and then stored into its mapping of the locked file. The daemon evicts that page once it learns of the expiry, and refuses
the next page fault, as it refuses a `read`. The store usually came first. With a sleep of 1 s before it, 8 of 8 runs died. The product was right, and the test was wrong.

**Fix.** Each order has its own test. `CloseReportsTheLossAndReleasesLocks` keeps the daemon stopped until `close` has started the write-back.
`CloseAfterTheEvictionReportsTheLossAndReleasesLocks` waits for the refused page fault. Both keep the earlier expectations, and also require the file's old content.

**Check.** With a planted error reply to each write-back, which is the [original bug](munmap-stores-nothing.md), the first test failed in 4 of 4 runs. The second does not detect that bug.
Without it, both passed 96 of 96 runs, 24 at once.
