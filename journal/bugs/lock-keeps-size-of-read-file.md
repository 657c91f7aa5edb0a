# A lock did not refresh the size of a file without pages

**Found by** an independent tester (a model). 0.2.0 did not have it.

**Symptom.** Under a separate lock file, `copy_file_range` and `sendfile` missed what the previous holder had appended to a file that was open here.

**Cause.** A grant revalidated only inodes that had had pages, and [`read` no longer fills any](cached-reads-of-changing-files.md). After one outage it also skipped an inode until its next page fill.

**Fix.** A grant revalidates every open inode outside sealed trees, and a successful poll ends the skipping.

**Cost.** Each grant reads the attributes of each open file, normally from the cache, and waits 2 s once for a file in a down partition.

**Test.** `CopyFromAnUnmappedFileFollowsTheSizeAtTheLock`.
