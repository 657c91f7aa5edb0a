# A forced recovery lowered the trash's purge percentage

**Found by** a developer (a model), by reading.

**Symptom.** `configure --trash-purge-percent 100` follows a backup, and only the control group returns to that backup. The intact partitions then lose their trash at the earlier percentage.

**Cause.** The value was only in the project table, which a recovery takes from the surviving log.

**Fix.** From feature version 6 on, the cluster map has a copy. A recovery continues from the newest map that any running server has stored, and the table takes the value from it.

**Test.** `PartialRestoreTest.RecoveredControlGroupKeepsALaterTrashPurgePercent`.
