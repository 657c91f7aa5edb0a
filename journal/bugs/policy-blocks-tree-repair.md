# Quotas and incomplete files blocked the tree repair, and lost retags stayed lost

**Found by** independent testers (models).

**Symptom.** `force-recovery` never finished, and a cycle stayed unreachable, if the cycle had an incomplete file or was in a project with a quota, or if root was at its file quota.
After a recovery of one partition, objects stayed outside their project, so its key could not read them and their removal skipped the trash.

**Cause.** The repair sent a user's create and rename, which met the users' checks. It ignored the sums that show wrong projects.

**Fix.** From feature version 6 an admin's create and rename can be marked as repairs, which skip quotas, seals and the writer barrier. The marks on incomplete files stay, and the moved directory is retagged in the background.
The repair also sends a retag for each object that the sums suspect. A retag reads the parent's project in its transaction, so it is safe beside clients.
The first version confirmed each suspect as `fsck` does. An independent tester (a model) showed that any other retag in the partition then made it skip the object. Only that tester's script shows this race.

A cluster that is still below version 6 repairs as before. Once its version has risen, `force-recovery --accept-data-loss` finishes the repair.

**Tests.** `TreeRepairTest.CycleWithAnIncompleteFileLeavesAProjectAtItsQuota` and `ObjectsGetTheProjectThatTheRestoredPartitionHasLost`.
