# A listing failed if a restarted server led

A documented limit, reproduced by an independent tester (a model).

**Symptom.** A client was stopped between two pages, one entry was renamed, and the servers were restarted in turn. The listing
failed with `kSnapshotLost`.

**Cause.** Undo records were only in memory. A restart rebuilt those that were still in the log, and a Raft snapshot carried none.

**Fix.** With feature version 4, a partition stores its last 16,384 undo records in a ring, and a leader loads those of one directory
when a listing needs them. A first version loaded every ring at the start, so that one partition's records evicted another's. The leader logs the feature version once, so that applying a command does not depend on the cluster map.

Two options were not built. Storing the whole history would make a replica load up to 400,000 records on its event loop. Continuing
at the current version if the returned pages are still right fails whenever the rename touches them.

**Limit.** A listing still fails if a restarted server leads after more changes than the ring holds, or after changes to a directory
that has shrunk below 1,024 entries. Some bound is unavoidable, because a stopped reader would otherwise keep unlimited history.

**Tests.** `ListingRestartTest`, `UndoRingTest`, `VersionSurvivesChangesOfAnotherPartitionThatFillTheMemory`.

**Cost.** One more cell is written for each change to a directory of 1,024 or more entries. A partition stores up to 16,384 such
cells, of about 50 bytes plus the name. Loading a directory's records scans them all. Not measured.
