# Gaps and regressions in the fences on buffered writes

Found by two independent testers (models), in the fixes for [lost writes](lost-write-published.md) and
[expired locks](expired-lock-not-fenced.md).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A write in an outage was discarded, or not recorded, because of an earlier truncation | It was dated by the cached change time | It is dated by the estimated server time ([later limited](wrong-clock-admits-abandoned-write.md)), and a voided report is repeated | `WriteAfterAnotherClientHasRewrittenTheFileIsReported` |
| An expired holder marked its successor's complete file as lost | A `stat` had advanced that date | It does not advance under an unconfirmed lock | `WriteUnderAnExpiredLockDoesNotBlockTheRerun` |
| The write of an exited thread overwrote the next holder's | `/proc` no longer showed it as a holder | After an expiry such a write is stored only if the content is unchanged. Discarding it would hit unrelated jobs | `WriteOfAnExitedThreadDoesNotOverwriteTheNextHolder` |
| A holder's write was stored with another process's, or discarded it | One commit had both | While the mount has locks, a commit has one thread's blocks | `ExpiryDiscardsExactlyTheWritesOfTheHolder` |
| A pause that the monotonic clock missed left a lock confirmed | Only that clock was read | Both are | `LockNeedsARenewalAfterAPauseThatOnlyTheWallClockShows` |
| A downgrade gave `kUnavailable` and was applied later | Every timeout gave that error | It gives `kOutcomeUnknown` | `DowngradeThatTimesOutHasAnUnknownOutcome` |

[Write origins](fence-decided-at-commit.md) have replaced the third and fourth fixes. Their tests remain.

**Cost.** Not measured: processes with different locks that write one file in turn need a commit per turn.
