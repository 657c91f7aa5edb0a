# A revoked idle descriptor blocks a directory's rename, and nothing names the file

Found by an independent tester (a model). Open. `KnownIssueWriterFenceTest` shows it.

**Symptom.** A mount with an idle writable descriptor is cut off for 20 s while another mount truncates the file to zero. The `close` succeeds. A rename of a directory above the file on the first mount then gives `EIO`, and neither its log nor `fs incomplete list` names the file.

**Cause.** The revocation of the fence leaves a failure mark. The release of a revoked fence succeeds, so the mount has no record to explain, and the servers' refusal does not carry the file.

**Possible fix.** Return the file with the refusal, which changes the protocol.
