# After a wrong clock, a restore resumed below the discarded history

**Found by** independent testers (models), partly by reading the code.

**Symptom.** The handle of a discarded file opened a new one, or a running client ignored the restored cluster.

**Cause.** The epoch of a recovery was only an estimate from the clock.

- After a recovery whose clock was 6 years ahead, both the term and the serial lead contained those years. Each restore added them again, until the lead was
  too high to record. This was a regression of [the lead](fast-client-clock-reuses-ids.md).
- The map version had no record. A leader's clock that was 12 days ahead, or the command's by 17 minutes, took it beyond the next estimate.
- The estimate is limited to 35 years. Once a clock or the format time was wrong by decades, every restore got the same epoch.

**Fix.** `server.backup` records the highest serial or map version, and every group resumes above the highest record, whatever the clocks show.
That includes partitions that are added later, which started below the serials of a fast clock. The lead is now added to the age instead of the term,
so it does not accumulate. Only the record may exceed the estimate's limit. At 7/8 of the serials, `force-recovery` refuses.

Refusing at the estimate's limit was rejected: a cluster that was formatted with its clock at 1970 could never be recovered.

**What remains.** Counters that no survivor recorded still depend on the estimate (`KnownIssueFastClientRestoreTest`, `KnownIssueLaggingSurvivorTest`,
`KnownIssueThirdRestoreTest`). The record follows skips, not creations, so without right clocks it covers 67 million ids after the last skip.

**Tests.** `SerialsIncreaseAfterARecoveryWithAClockYearsAhead`, `RunningClientFollowsARestoreAfter*`, `CountersIncreaseDecadesAfterTheFormatTime`,
`RecoveryIsRefusedIfTheRecordedSerialsAreNearlyExhausted`.

**Cost.** If the record exceeds the estimate, map versions do not follow the clock until it has made up the difference. An unmarked rollback in that time can
repeat one, and lost servers that run for 12 days of it can overtake them. By reading; nothing was measured.
