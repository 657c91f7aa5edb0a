# A re-created schedule deleted the snapshots that its removal had kept

**Found by** a tester, a model that followed the manual.

**Symptom.** After `snapshot schedule hourly --remove`, which says that the snapshots remain, a new schedule `hourly` started again at `hourly-1` and deleted them.

**Cause.** Retention selects snapshots by the name of their schedule, which the removal left in them. The last number was stored only in the schedule.

**Fix.** The removal clears that name. A new schedule continues after the highest number among those snapshots.

**Test.** `RecreatedScheduleNeitherDeletesNorRenumbersTheRemainingSnapshots`.
