# A restore ignored the fragments of removed servers

**Found by** an independent tester (a model).

**Symptom.** After a restore by the manual, `force-recovery` exited with 0 and most coded files were unreadable, although every fragment was on a running server.

**Cause.** A server with an empty data directory supplied a later map, in which three of the restored servers were removed. The command readmitted only those whose log it chose.

**Fix.** It readmits every removed server that runs on a restored disk. Each leaves again once its replicas and fragments have moved.

A second independent tester (a model) started the removed servers only after the command, which had exited with 0. A later run did not help: such a server ends its recovery as soon as the control group answers, and no longer counted as restored.

The command now ends by asking the chunk groups' leaders which removed servers have listed fragments. It readmits those that run. For the others it waits until their fragments are rebuilt, and fails if they cannot be, unless `--lost-server` names them.
After a readmission it only waits, until its timeout: a third tester (a model) found that it took the result of an earlier pass for that failure.

**Tests.** `RemovedFragmentsTest`.
