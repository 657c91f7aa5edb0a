# After a takeover from 34beb6b2, a complete rerun cannot be published

Found by an independent tester (a model). Open. `KnownIssueWriterMarkTest` shows it.

**Symptom.** The servers have feature version 6 and the mount is 34beb6b2. A job loses a write, and its rerun on the same mount succeeds. After `mount --takeover`, a rename of the file or of a directory above it gives `EIO`.

**Cause.** The servers set a failure mark for the old mount's session. Only a truncation that names the session removes it, and 34beb6b2 names none. The successor inherits the session, so its own rerun counts as another client's.

**Possible fix.** Set no failure mark for a session of a release that cannot remove it. That changes a logged command.
