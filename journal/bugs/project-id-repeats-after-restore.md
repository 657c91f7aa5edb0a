# A lost project's id was issued again

**Found by** three independent testers (models).

**Symptom.** After a restore or a forced recovery of the control group, the keys of a lost project read and wrote the next new project. A new project without a trash purged the lost one's trash.

**Cause.** Ids came from a counter in the control group's state, which the recovery rolled back. Keys and trash entries name only the id.

**Fix.** From feature version 6 the leader logs a random id of 52 bits, from a range above the counter's. That also covers a rollback that nobody detects, which a counter in `server.backup` would not.
Below version 6, a cluster that has had a forced recovery refuses new projects. An id that 34beb6b2 has already repeated stays: revoke the keys of the lost project.

**Test.** `BackupRestoreTest.KeyOfALostProjectDoesNotReachALaterOne`.
