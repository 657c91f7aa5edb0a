# Three more ways for an intact disk to count as restored

**Found by** independent testers (models).

**Symptom.** Servers with intact disks started to recover. If most did, the cluster needed a forced recovery.

**Cause.** Each trigger has its own.

**Fix.** In the table.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A kill during a start, then `chmod` | The identity was stored before its witness existed | The witness is written first under its temporary name. The next start finishes the rename |
| `cp -a` of a running server's directory within XFS | After a reflink and a write, `SEEK_HOLE` reports the cached hole as data | The test first drops the witness's cached pages |
| A start on an empty mount point | Peers recorded the version of the empty disk from its Raft batches | That version is provisional until the shard sends a message that is not part of a comparison of logs |

**Tests.** `InterruptedStartTest`, `LocalFileSystemTest`, `EmptyMountPointTest`.

**Cost.** Two more syncs per start. Not measured.
