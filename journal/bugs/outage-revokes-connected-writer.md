# One partition's outage revoked a connected writer in another

**Symptom.** A mount held a lock in a partition that was down. Another mount opened a file of a healthy partition, revoked the first after 60 s, and its buffered writes were lost. An independent tester (a model) found it.

**Cause.** Every commit of the mount waited for the renewal of that lock, and the leader took the lack of progress for a stall.

**Fix.** A poll reports progress while a change waits for a lock's renewal. The `open` then waits for the outage. Progress still counts per session: a count per file would revoke a file whose upload is queued behind others.

**Test.** `WriterThatWaitsForALockInAnotherPartitionIsNotRevoked`.
