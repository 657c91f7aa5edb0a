# A revoked idle descriptor blocked a directory's rename, and nothing named the file

**Found by** an independent tester (a model).

**Symptom.** A mount with an idle writable descriptor was cut off for 20 s while another mount truncated the file to zero. The `close` succeeded. A rename of a directory above the file on the first mount then gave `EIO`, and neither its log nor `fs incomplete list` named the file.

**Cause.** The revocation of the fence leaves a failure mark. The release of a revoked fence succeeded, so the mount had no record to explain.

**Fix.** That release fails with `kWriterRevoked`, and a refused rename first confirms the fences that are still open. The daemon's log then names the file.
The refusal itself stays: the rename may be the next line of a job whose rerun is still writing, with the same messages.

**Tests.** `MountLearnsThatItsIdleDescriptorWasRevoked`, `MountLearnsThatItsClosedDescriptorWasRevoked`.
