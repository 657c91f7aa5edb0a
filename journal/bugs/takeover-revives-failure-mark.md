# After a takeover from 34beb6b2, a complete rerun could not be published

**Found by** an independent tester (a model).

**Symptom.** The servers had feature version 6 and the mount was 34beb6b2. A job lost a write, and its rerun on the same mount succeeded. After `mount --takeover`, a rename of the file or of a directory above it gave `EIO`.

**Cause.** The servers set a failure mark for the old mount's session. Only a truncation that names the session removes it, and 34beb6b2 names none. The successor inherits the session, so its own rerun counted as another client's.

**Fix.** A revocation marks only a session with a fence, and a report only one that names a fence. The earlier release keeps its own record, which its successor inherits and enforces. It costs nothing.

**Test.** `EarlierReleaseGetsNoFailureMarkThatItsRerunWouldKeep`.
