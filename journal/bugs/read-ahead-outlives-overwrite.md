# Read-ahead outlived a remote overwrite

**Found by** two independent testers (models), with no fault.

**Symptom.** After 64 KiB of sequential reads, a descriptor returned bytes that another mount had overwritten and synced, until the next size poll.
SQLite with `unix-dotfile` read its change counter that way, kept its old pages, and lost the other mount's commit in 5 of 5 rounds.

**Cause.** `FileReader` kept the extents ahead of a sequential reader, and those near the reads of a writer. No grant covered them. They were dropped only if newer attributes happened to arrive, or at a lock.

**Fix.** Each use of those extents first compares their content version with the file's current attributes, which come from a grant or from the leader.

**Cost.** One query per `read` of a file that has no grant. In an outage, a reader waits even for bytes that it has prefetched.
Between two measurements that include this fix and others, `awk` went from 0.75 to 2.1 s for 39 MB. The fix was not timed by itself.

**Tests.** `MountUncachedReadTest.ReadAheadDoesNotOutliveARemoteOverwrite` and `ReadBesideBufferedWritesSeesARemoteOverwrite`.
