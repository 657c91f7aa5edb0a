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

Not covered: a client that was cut off before its first write, until it returns; modified pages of a killed mount; the
rename of a directory above the file by another client; mounts of earlier releases as writers.

**Test.** `UnstoredWritesTest`, `AnotherMountDoesNotPublishAFileWithALostWrite`. `KnownIssueUnstoredWritesTest` shows the
remainder.

**Cost.** Not measured: one more commit each time a buffer stops being empty, so two per `write` and `fsync`. A file that
a crashed host was writing cannot be renamed until it is truncated; it can be copied and removed. With a buffered write
to its `LOG` at the kill, RocksDB 7.8 did not open, and `logrotate` failed. LevelDB and `O_APPEND` logs were not affected.
