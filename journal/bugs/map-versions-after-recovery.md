# Map versions stopped skipping after a forced recovery

**Found by** an independent tester (a model), by reading the code.

**Symptom.** On simulated servers, an unmarked rollback in a recovered cluster gave two maps the same version.

**Cause.** Versions skip to the age in seconds, but a recovery moves them far above that.

**Fix.** They skip to the recovery's epoch plus the seconds since the recovery. Servers that a second recovery drops could then overtake
the recovered map after 12 days, so that map also follows the clock every 6 days, even without a change.

**Tests.** `UnmarkedRollbackOfARecoveredClusterReusesNoMapVersion`, `IdleRecoveredMapAdvancesAsFastAsThatOfDroppedServers`.

**Cost.** One map update every 6 days in a recovered cluster. If a control leader's clock is over 12 days ahead, a restore within a
thousandth of that lead after the previous recovery can resume below its version, and running mounts must be restarted. That is read from the code.
