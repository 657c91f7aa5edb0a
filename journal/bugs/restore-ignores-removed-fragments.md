# A restore ignored the fragments of removed servers

**Found by** an independent tester (a model).

**Symptom.** After a restore by the manual, `force-recovery` exited with 0 and most coded files were unreadable, although every fragment was on a running server.

**Cause.** A server with an empty data directory supplied a later map, in which three of the restored servers were removed. The command readmitted only those whose log it chose.

**Fix.** It readmits every removed server that runs on a restored disk. Each leaves again once its replicas and fragments have moved.

**Open.** A second independent tester (a model) started the removed servers only after the command. The map has no trace of a removed server, so the command does not wait for them.
Readmitting them in a later run did not bring the stripes back, and why is not traced. The backup stays intact, so the restore can be repeated.

**Tests.** `RemovedFragmentsTest.RestoreReadsThem` and `KnownIssueRemovedFragmentsTest`.
