# A server did not recover from a missing directory

**Found by** independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a chunk group's directory was deleted under a running server, the scrub could never repair its files | The directory was created only when the replica opened | A subdirectory of the data directory is created again when it is written, listed or synced |
| With `data` as a link to a missing target, the start failed with "File exists" | `mkdir` does not follow the link | The message says to mount or create the target |

A first fix created the link's target. Another tester (a model) showed that servers which start before their disks are mounted then
announce empty disks, after which the intact ones count as rolled back.

**Tests.** `ScrubCommandTest.RepairsARemovedChunkDirectory`, `ClusterCommandTest.DanglingDataLinkIsRefusedUntilItsTargetExists`.

**Cost.** Not measured: two `stat` calls for each chunk that is written.
