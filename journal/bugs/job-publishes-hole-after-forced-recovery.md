# A job wrote through a forced recovery and published a file with a hole

**Found by** an independent tester (a model).

**Symptom.** A job wrote a file sequentially while two of three servers were lost, and the survivor's log lagged. After `force-recovery`, its `write`, `fsync`, `close` and `rename` all succeeded. The file had 32 MiB of zeros in its middle.

**Cause.** The client drops a buffer once its commit is answered. The recovered log still had the job's fence and registration, so it accepted the commits that followed the lost ones.

**Fix.** The recovery's log entry ends every registration of the partition, and marks those files as `lost`. The header stores the entry's index, and a fence from before it fails its check. The client's first refused write then marks the file too.
It needs feature version 6.

Comparing each writer's last content version with the file's would spare the writers that have lost nothing. Another writer's later commit hides the loss from that comparison, and appends and takeovers would each need it too.

**Cost.** Every descriptor that is open for writing in a recovered partition fails, even if no entry was lost. Its locks expire in the same way. The entry reads each file that has a registration.

**Second find.** Another independent tester (a model) paused the job, so that the surviving log had its fence and no registration. It made no write after the recovery, and published half of its file.
After a recovery, the next `fsync` or `close` therefore checks the fence, and marks the file if that fails.

**What remains.** A file whose writer has closed it before learning of the recovery lacks its lost bytes without a mark, unless the surviving log ends during a registration. That is the loss which `--accept-data-loss` accepts.
A mount of release 0.2.0 has no fence, so it can still write behind lost commits if it held no registration at the end of that log.

**Tests.** `WriterRecoveryTest` and `RecoveredWriterTest`.
