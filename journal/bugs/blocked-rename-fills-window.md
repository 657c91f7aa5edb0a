# One waiting rename blocked all later changes of its client in a healthy partition

Found by an independent tester (a model).

**Symptom.** Beside a rename into a down partition, exactly 16,383 changes completed. Then all blocked, unlocks too.

**Cause.** A partition stores 16,384 replies per client from the oldest mutation in progress on, so the client stopped
there.

**Fix.** The client continues under the next request id when few of the window's mutations are still in progress. Lock
requests, and changes under a lock, keep the client's own id and so have a window of their own. Servers are unchanged.

**Test.** `UnavailablePartitionTest.WaitingRenameDoesNotBlockLaterMutationsOfItsClient`.

**Cost.** A client that uses locks has two session records in a partition.
