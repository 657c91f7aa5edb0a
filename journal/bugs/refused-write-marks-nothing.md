# A file was published although its writes had been refused

**Symptom.** A job ignored `EDQUOT` from io_uring, or `EACCES` after its file had left the key's project, and published half of the file. Independent testers (models) found both.

**Cause.** The conditional write at the end of a file bypassed the `File`, and so recorded no loss. `EACCES` did not count as one, and the servers would have refused its report.

**Fix.** That write goes through the `File`, like an append. On a mount, `EACCES` and an unknown outcome count as losses, and a session with a fence may always report. It costs nothing.
So does the first `write` that fails after a revocation which had lost nothing, unless the mount has registered again. 
A tester found the same after the revocation of a fence, if the truncation that had caused it was then cancelled. That failed `write` is now reported too (`CancelledTruncationTest`).

A `write` that an expired lock refuses is reported too, but its descriptor works again after the unlock. The next holder of the lock may have begun a rerun, so the report names the truncation that the client last saw in a reply.
The cost: a file that any process of the mount tries to write under an expired lock needs `accept` or a rerun before its rename.

A tester found the same for a write that fails with `EPROTO` under a revoked key. That is now a loss too, as is a refusal in the steps before a write is buffered.
The report is repeated each second until the client has a new key. Before that it can tell no server, so a job that ignored the error exited with 0, and another client published its file.
Such a write now returns only after the report, unless the file has a registration, which the servers count as abandoned. The cost: the job waits for a new key or a fatal signal, as in an outage. In another PID namespace no signal ends that wait, so only a new key or the end of the mount does. That was kept, because the alternative publishes a partial file (`KnownIssueRevokedKeyWriteTest`).
The kernel sends the same INTERRUPT for SIGKILL as for a handled signal, so ending the wait at any signal would let a job with a timer ignore the error and exit with 0.
A library call with a timeout still fails at once. Closing that too would need the servers to find every fence of a revoked key, for which they have no index, and to tell it from one whose holder is about to reconnect with a rotated key.

**Tests.** `RefusedWriteBlocksPublication`, `MountRevokedKeyWriteTest`, `WriteBackThroughADescriptorWithAnOldErrorIsStored`, `RefusedSessionCanReleaseAndReport`, `FailedWriteOfARevokedMountThatHadLostNothingBlocksPublication`, `WriteThatAnExpiredLockRefusesBlocksPublication`, `WriteThatAnExpiredLockRefusesDoesNotBlockALaterRerun`.
