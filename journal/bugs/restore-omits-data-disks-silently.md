# `cluster restore` did not mention missing data disks

**Found by** a tester, a model.

**Symptom.** A restore of only the data directories succeeded, and reads of file data then waited.

**Fix.** The command warns of each data disk in a restored server's registry that has no copy. It is no error, because a later command can add the disk, and the other replicas may suffice.

**Test.** `BackupServesBesideItsClusterUnderAnotherIdentity`.
