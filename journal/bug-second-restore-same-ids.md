# Two restores of a recovered backup issued the same ids

**Found by** an independent tester (a model).

**Symptom.** At feature version 2, the handle of a discarded file resolved to a new one. Terms and map versions repeated at every
version.

**Cause.** A recovery moves each counter to the age of the file system, or by a fixed margin if that is more. For 17 minutes after one
recovery, the margin decided, and it was the same each time.

**Fix.** In that case the command chooses an epoch beyond the margin, with a part that depends on the time. Servers apply it as before,
so no feature version is needed. Adding the whole age would also work, but would consume the serials of an old file system in a few
recoveries.

That epoch is not monotonic in time. From feature version 3, serials advance with the time, and a second tester showed that a second
restore then started below the discarded serials and advanced through them. The rule therefore applies only below version 3. From
version 3 the time separates the serials, and terms and map versions can still repeat.

That case remains for a backup below version 3 whose version rises after a restore within 17 minutes of the previous recovery
(`KnownIssueRecoveryEpochTest`). A constant lead over the clock would separate its restores, but a restore of an older backup would then
start below them.

**Tests.** `RepeatedRecoveryTest`.

**Cost.** Such a recovery consumes up to 52 minutes' worth of serials instead of 17.
