# A crash lost appends that had returned

**Symptom.** Of 50 `O_APPEND` writes that had returned, another mount read 8 after the appender's host had crashed, and also while it was paused. Two more faults had the same root.
A plain `read` on a mount with an idle `O_RDWR` descriptor revoked a disconnected appender. Two successors waited for each other's bursts for 60 s, and then discarded them.
Independent testers (models) found all three.

**Cause.** After eight appends in a row, the mount buffered the rest under an exclusive registration. Only that mount had the bytes, and every other user of the file depended on its answer.

**Fix.** The mount commits each append before it returns. The [journal of the bursts](../append-bursts.md#removal) names the commit that holds their code, and the cost: `awk >> out` was 25 times as slow without them.
A successor ends any registration that it inherits with `WriterUpdate.END` before it accepts a write, because a daemon of 34beb6b2 does not save whether that is exclusive.

**Tests.** `DisconnectedAppenderLosesNothingAndBlocksNobody`, `ReturnedAppendsAndWritesToALockedDatabaseSurviveACrash`, `ExclusiveWriterTest` and `tests/upgrade/inherited_burst.py`.
The simulator's burst scenario now requires each returned append under faults too, and the black-box appenders have lost their `O_DSYNC`.
