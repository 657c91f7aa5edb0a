# Another client published a file whose write was lost

A documented limit, reproduced by an independent tester (a model).

**Symptom.** A writer's `fsync` failed after its lock had expired, and another mount renamed the incomplete file into place.

**Cause.** Only the writer's client knew of its buffers and losses.

**Fix.** From feature version 4, a file records which clients have unstored writes. The first write into an empty buffer
waits for that record, and the commit that empties the buffer removes it. A killed writer therefore leaves it exactly if
it had unstored writes. A client that loses a write marks the file. `rename` and `link` fail on the mark. They wait for
the next commit of each recorded client, and fail after 10 s without one. Truncation to zero clears both, and voids late
reports, which would otherwise block a rerun's output.

| Rejected | Reason |
| --- | --- |
| Only a mark after the loss | Misses a killed writer |
| A record from `open` to `close` | Refuses the synced files of a crashed host |
| A lease for writers | Needs renewals. The next commit already shows that a writer runs |
| Waiting until no record is left | The log of a steady writer could not be rotated |
| A write that waits without limit | No write would be buffered in an outage. It waits 1 s |

**Directories: failed fix.** In 6ad6ec2, each partition indexed its recorded and marked files by directory, and a directory's
rename checked that index. An independent tester (a model) found that a failover then undid half of an acknowledged rename. No intent locks the index, so
a new leader that evaluated the staged attempt again saw a later report and aborted it
(`BufferReportBelowAStagedDirectoryDoesNotChangeTheDecision`). The check also missed subdirectories and files of other partitions, and
refused `mv work work.failed` after a crash. It was removed. A complete check needs a walk of the tree or a query to every
partition before the transaction, so any unavailable partition would stop a directory's rename.

**Truncation.** It removes the record of a running writer too, whose later writes were then unrecorded. Now each write compares the
file's change time with that of the last report, and reports again if it is later. The cache usually answers, because a truncation
recalls it. A write skips this while a commit is in progress, since that commit reports again. Without a lease it
also skips it for 10 times the last query's latency, at most 20 ms, and a write in that interval can still be unrecorded: a query per
write made small writes 4 to 10 times slower. Keeping recent records at a
truncation was rejected: a rerun directly after a crash could not publish.

**A writer that is already cut off** cannot be covered while its `write` returns. The servers and the publisher receive the same
messages whether it has written or not, so the rename has the same result in both runs. Either each `write` waits through an outage,
or the rename fails for every file that a silent client has open. The same holds for the modified pages of a killed mount.
Mounts of earlier releases send no reports.

The daemon cannot record a modified page: `fuse_page_mkwrite` sends no upcall, and the `READ` of a fault is the same for a load and a
store. A record for each mapped file is the rejected record from `open` to `close`.

**Test.** `UnstoredWritesTest`, `AnotherMountDoesNotPublishAFileWithALostWrite`. `KnownIssueUnstoredWritesTest` shows the
remainder.

**Cost.** Not measured: one more commit each time a buffer stops being empty, so two per `write` and `fsync`. A file that
a crashed host was writing cannot be renamed until it is truncated; it can be copied and removed. With a buffered write
to its `LOG` at the kill, RocksDB 7.8 did not open, and `logrotate` failed. LevelDB and `O_APPEND` logs were not affected.
