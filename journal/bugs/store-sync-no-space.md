# `ENOSPC` from a sync of the store stopped the server

**Found by** a review of the code (a model). It needs a file system that allocates space only at a sync.

**Cause.** Linux does not write the pages of a failed sync again, and the store no longer had their data.

**Fix.** Each file of the store keeps its unsynced bytes, and writes them again before it repeats the sync. It syncs every 4 MiB to bound them.

**Test.** `NoSpaceStoreSyncTest`.

**Cost.** Not measured: one more copy of each byte of a flush or compaction, and a sync per 4 MiB.
