# A lock was released before the holder's other files were stored

Found by an independent tester (a model).

**Symptom.** SQLite with `synchronous=OFF` kept half a transaction of a killed writer, whose journal was still buffered.
Jobs that exited under a lock file lost half of their increments.

**Cause.** An unlock waited only for the locked file.

**Fix.** Weakening an exclusive lock also waits for every file that the client has written since it locked the file.
Waiting for all files would have let one old, unavailable file block every unlock.

**Test.** `UnlockFollowsTheWritesToOtherFilesUnderTheLock`.

**Cost.** Not measured: an unlock also waits for what unrelated processes of the mount wrote meanwhile
([also in an outage](unlock-waits-for-unrelated-file.md)).
