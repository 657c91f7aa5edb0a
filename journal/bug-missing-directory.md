# A server did not recover from a missing directory

**Found by** independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a chunk group's directory was deleted under a running server, the scrub could never repair its files | The directory was created only when the replica opened | A subdirectory of the data directory is created again when it is written, listed or synced |
| With `data` as a link to a missing target, the start failed with "File exists" | `mkdir` does not follow the link | The target is created, and the server recovers as from an empty disk |

**Tests.** `ScrubCommandTest.RepairsARemovedChunkDirectory`, `ClusterCommandTest.DanglingDataLinkCountsAsAnEmptyDisk`.

**Cost.** Not measured: two `stat` calls for each chunk that is written.
