# The holder of an expired lock could read, rename and lock again

A documented limit, reproduced by an independent tester (a model). Another found the repeated `flock`.

**Symptom.** After a pause, a former holder read and renamed without an error. A repeated blocking `flock` succeeded and
removed the fence on its writes. A retried request could return a stored grant that had expired.

**Cause.** Only writes carried the lease. The mount took the conflict with the new holder for a conversion, and
unlocked.

**Fix.** The client knows until when each lease must last: a period after it sent the last successful renewal. Past
that, a read, a publication of the file or a conflict waits for the next renewal, and fails if the lease is gone. A
grant that took a whole period is requested again.

A mount at first refused only changes to names, and only to the locking thread and its descendants. Other threads then
published files, and SQLite wrote a stale journal that undid the next holder's commits. Now one rule covers every mutation
and buffered write: none is transmitted for a holder of a lock that may have expired. Each attempt has the lease's end as
its deadline, which the servers check, and is repeated under the same request id after a renewal. Holders are the threads
that have the file open, the locking thread and the descendants of its process. Refusing the whole mount or user would let
one idle holder stop all jobs. Holders are [now identified at each write](fence-decided-at-commit.md), by process.

**Test.** `ExpiredLockFencesReadsAndPublicationBeforeTheNextRenewal`, `ConflictAfterAnExpiryIsReportedAsALostLock`,
`StoredGrantThatIsOlderThanTheLeaseIsRequestedAgain`, `MountExpiredLockTest`. `MountBlockedHolderTest`
has calls in progress. `KnownIssueUnstoredWritesTest` shows that the library fences only the locked file.

**Cost.** No process of the mount can read the file until the holder unlocks.

## The library

This part is open. A library call does not name its lock owner, so the only holder that the library can fence is the whole client.
That rule was tried twice and undone. The second time, 13 of 100 simulator seeds had violations, two of them of both kinds:

| Seeds | Violation | Cause |
| --- | --- | --- |
| 11 | A write, create, rename or unlink gave `kLockLost`, which the model permits only for a locked file | The rule itself: one task's expired lock fails every other task of the client |
| 4 | A call of an application gave `kOutcomeUnknown` after an outage of 1 to 4 s | A lock expired while the call had no reply, and the fence forbids the retry that would fetch it |

Neither is an error of the checker. The released manual says that other files and names are not fenced, and a program may share one
client among jobs. A fix needs a field in `Context` that names the owner, and protects only the programs that set it.
