# A restore ignored the fragments of removed servers

**Found by** an independent tester (a model).

**Symptom.** After a restore by the manual, `force-recovery` exited with 0 and most coded files were unreadable, although every fragment was on a running server.

**Cause.** A server with an empty data directory supplied a later map, in which three of the restored servers were removed. The command readmitted only those whose log it chose.

**Fix.** It readmits every removed server that runs on a restored disk. Each leaves again once its replicas and fragments have moved.

**Test.** `BackupRestoreTest.RestoreReadsTheFragmentsOfServersThatWereRemovedLater`.
