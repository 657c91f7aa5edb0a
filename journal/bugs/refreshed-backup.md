# A backup that was copied over an earlier one restored nothing

**Found by** an independent tester (a model).

**Symptom.** Stopped servers were copied twice into the same directories with `rsync -a`, without `--delete`. After a restore and
`force-recovery`, the cluster was healthy and had 0 of 8 files.

**Cause.** The copy held log segments 1 and 8 to 15. A restored server assumed that leftover segments are newer than the copy, so it
kept segment 1 and moved the current log to `damaged-segments/`.

**Fix.** The last copy overwrites the witness along with the store. The server keeps the contiguous segments that contain the
witnessed log position, and moves both older and newer ones away. If the log has a gap and no segment contains that position, it
refuses to start and moves nothing. Earlier releases record no position, so their backups are refused if they have such a gap.

**Tests.** `RefreshedBackupTest`. `BackupRestoreTest.BackupThatIsCopiedOverNewerFilesIsKept` covers newer leftovers.

**Cost.** Not measured. A start on a restored directory also reads the segments after the first gap.
