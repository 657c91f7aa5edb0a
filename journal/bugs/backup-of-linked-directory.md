# The documented backup of a linked data directory was empty

**Found by** an independent tester (a model).

**Symptom.** If `data` was a symbolic link, a restore gave an empty tree. If it was a mount point, the restore command failed.

**Cause.** The manual's commands copied and removed the path itself.

**Fix.** They copy and remove the directory's content, and the restore first tests the backup. The manual also says to look for `EMPTY`
logs in the plan.

**Test.** `RepeatedRestoreTest.DocumentedCommandsRestoreALinkedDataDirectory` runs the commands from the manual.

**Cost.** None.
