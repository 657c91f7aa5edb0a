# The tree repair brought back a file that a client had replaced

**Found by** an independent tester (a model), with 480 partitions and clients that renamed during `force-recovery`.

**Symptom.** A replaced version returned to its published name or to `lost+found`, and its stale handle opened again, although no log entry was lost.

**Cause.** The scans of two partitions show different instants, so the entry of a file that moves meanwhile looks stale. Every repair confirmed its defect in a transaction,
except the one that gives a replaced orphan its link back.

**Fix.** That step first runs the removal of the entry as a dry run. A really stale entry cannot change afterwards, because a client's removal or replacement of it fails.
Below feature version 6 the real removal comes first, so an interruption between the two steps leaves the name absent.

A second tester showed another route: the directory's partition has the replacement, and loses only a later move of the new file, so the entry is really stale. The old file now gets its name back
only if the new file's partition was recovered no earlier than the directory's, and the new file is absent or older than the replacement. It stays deleted if that partition was never recovered, and otherwise moves to `lost+found`.
If both partitions were recovered and the new file was absent, the two cases still looked the same, and the old file returned. The repair now asks the new file's partition whether its log has issued that id.
If so, the file was freed in that log, which therefore has each of its renames.

**Tests.** `ConcurrentTreeRepairTest.FileThatAClientHasReplacedDoesNotReturn`, `TreeRepairTest.ReplacedFileStaysDeletedIfOnlyALaterMoveIsLost` and `FreedReplacementTest`.
