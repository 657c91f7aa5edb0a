# After a forced recovery, `trash restore` returned an old version

**Found by** an independent tester (a model).

**Symptom.** A forced recovery lost some renames onto a name. The name was then published again and removed. `trash restore` returned a version from before the outage, and exited with 0.

**Cause.** The versions of a name are ordered by the `entry_version` of its directory, which the recovery sets back. The trash entries of the lost renames are in the files' partitions, and kept their higher numbers.

**Fix.** The recovery logs its history id in the partition's header, and each trash entry gets that id plus the `entry_version`. A count of recoveries would repeat when one backup is restored twice.

**Test.** `RecoveredTrashTest.RemovalAfterAForcedRecoveryOutranksTheLostOnes`.

**Cost.** After a forced recovery, up to 9 more bytes per trash entry.

## Other counters that a recovery sets back

These were read, not run.

| Counter | Who keeps a higher value | Why that is harmless |
| --- | --- | --- |
| `trash_tick_count` | Nobody | Each entry is in the partition that counts |
| `link_version`, `retag_count` | `fsck` and walks | They are compared for equality within one command |
| `entry_version` | A client's listing | The cache ends with its lease |
| The project table's version | Each partition's report session | A new leader of the control group refuses the session, so the table is sent again |
| Content and truncation versions | Clients | They are times, and a size watch accepts a lower one |
