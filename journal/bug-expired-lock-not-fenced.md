# The holder of an expired lock could read, rename and lock again

A documented limit, reproduced by an independent tester (a model). Another found the repeated `flock`.

**Symptom.** After a pause, a former holder read and renamed without an error. A repeated blocking `flock` succeeded and
removed the fence on its writes. A retried request could return a stored grant that had expired.

**Cause.** Only writes carried the lease. The mount took the conflict with the new holder for a conversion, and
unlocked.

**Fix.** The client knows until when each lease must last: a period after it sent the last successful renewal. Past
that, a read, a publication of the file or a conflict waits for the next renewal, and fails if the lease is gone. A
grant that took a whole period is requested again.

A mount also refuses `rename`, `link`, `unlink` and `rmdir` to the thread that took the lock and to its descendants or,
if it has exited as `flock 9` does, to the processes that have the file open. Refusing them to the whole mount or user
would let one idle holder stop all jobs. Other threads of the process, which may work on unrelated files, are not
fenced. Nor is a call that is delayed past the expiry after this check, which would need a condition across partitions.

**Test.** `ExpiredLockFencesReadsAndPublicationBeforeTheNextRenewal`, `ConflictAfterAnExpiryIsReportedAsALostLock`,
`StoredGrantThatIsOlderThanTheLeaseIsRequestedAgain`, `MountExpiredLockTest`. `KnownIssueExpiredLockTest` shows the
remainder.

**Cost.** No process of the mount can read the file until the holder unlocks.
