# A partition that became hot or cold stalled its changes

**Status.** Fixed.

**Symptom.** `mkdir` calls at the start of a job, and the first files in a directory that all mounts share, took 400 ms.

**Cause.** A client that moved its session between the leader and a relay dropped its grants, and ignored the recalls of the previous issuer. Each change then waited for the end of that lease.

**Fix.** The client acknowledges the recalls of its previous issuer. [Three requests](../three-requests.md#stalls-of-400-ms) has the details. The tests are `PartitionThatBecomesHotDelaysNoChange` and `ConcurrentCreationOfAJobsDirectoriesWaitsForNoLease`.
