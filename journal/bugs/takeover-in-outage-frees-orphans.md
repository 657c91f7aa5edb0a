# A takeover during one partition's outage freed open files in others

**Found by** an independent tester (a model).

**Symptom.** A successor waited for a commit in an unavailable partition. After some grace periods, its open unlinked and unnamed files in healthy partitions gave `ESTALE`.

**Cause.** Reports of open files began only once the descriptors were restored, which follows that wait.

**Fix.** The successor retains the objects of the saved descriptors before it waits. It still serves no call until the partition answers.

**Test.** `OpenFilesAreReportedWhileACommitIsUnanswered`.
