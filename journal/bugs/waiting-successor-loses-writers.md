# A successor that waited for one partition lost its writers in the others

**Symptom.** A successor serves nothing until each partition with a commit in progress has answered. Meanwhile it did not poll, so other mounts revoked its writers in healthy partitions.
A successor also repeated a loss report that had succeeded, which marked the complete output of a rerun. An independent tester (a model) found the second, and the first follows from the lost reports of open files that one found.

**Cause.** The polls began with the restored files. An inherited report ended the registration, but not the loss that it had reported.

**Fix.** The successor polls the partitions of its saved registrations and fences at once, and runs their callbacks after it has restored the files. A barrier for such a file thus waits for the other partition's outage.
An inherited report that has succeeded ends the loss, unless that has bytes of unknown age.

**Test.** `SuccessorThatWaitsForOnePartitionKeepsItsWritersInAnother`. The repeated report has none.
