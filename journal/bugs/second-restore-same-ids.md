# A second restore issued the ids of a discarded history

**Found by** independent testers (models).

**Symptom.** The handle of a discarded file resolved to a new one, after two restores of a backup that directly followed a forced
recovery, or after a restore of an older and then a newer backup.

**Cause.** A recovery moved each counter to the age of the file system, or by a fixed margin if that was more. After one recovery the
margin decided, and it was the same each time. From feature version 3, the next skip also added the age of the backup, so a newer backup
resumed below an older one and advanced through its serials.

**Failed attempts.** An epoch beyond the margin, with the time modulo the margin added, was not monotonic: a later restore could start
lower. Limiting it to feature version 2 left the backups whose version rises after the restore.

**Fix.** The epoch is the sum of the age and a term that exceeds that of every earlier recovery by the margin. It rises at least as fast
as any history, and by the margin with each recovery. The recovery command also carries a skip, which moves the partition's skip time to
the present. `server.backup` keeps the last recovery term, because a restore erases it from the map. Servers apply the commands as
before, so no feature version is needed.

**What remains.**

- If every `server.backup` is restored too, within 17 minutes of two recoveries, nothing records them (`KnownIssueThirdRestoreTest`).
- An unmarked rollback to before a forced recovery resumes below that recovery's serials (`KnownIssueIdentifierSkipTest`). A recovery
  cannot tell whether the clocks are behind, so it must lead them. Such a rollback cannot be told from a restart, so every restart would
  have to add that lead. A tester reached a lost id after 35 minutes. Every epoch therefore has an offset of 8.7 years, which helps only
  if the rollback undoes all recoveries: one offset per recovery would exhaust the serials.

**Tests.** `RepeatedRestoreTest`, `ThirdRestoreTest`, `RepeatedRecoveryTest`.

**Cost.** A recovery moves the serials to twice the age plus 8.7 years' worth, of 70. The epoch reaches its limit after
13 years instead of 35.
