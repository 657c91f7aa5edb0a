# A job wrote through a forced recovery and published a file with a hole

**Found by** an independent tester (a model).

**Symptom.** A job wrote a file sequentially while two of three servers were lost, and the survivor's log lagged. After `force-recovery`, its `write`, `fsync`, `close` and `rename` all succeeded. The file had 32 MiB of zeros in its middle.

**Cause.** The client drops a buffer once its commit is answered. The recovered log still had the job's fence and registration, so it accepted the commits that followed the lost ones.

**Fix.** The recovery's log entry ends every registration of the partition, and marks those files as `lost`. The header stores the entry's index, and a fence from before it fails its check. The client's first refused write then marks the file too.
It needs feature version 6.

Comparing each writer's last content version with the file's would spare the writers that have lost nothing. Another writer's later commit hides the loss from that comparison, and appends and takeovers would each need it too.

**Cost.** Every descriptor that is open for writing in a recovered partition fails, even if no entry was lost. Its locks expire in the same way. The entry reads each file that has a registration.

**Second find.** Another independent tester (a model) paused the job, so that the surviving log had its fence and no registration. It made no write after the recovery, and published half of its file.
After a recovery, the next `fsync` or `close` therefore checks the fence, and marks the file if that fails.

**Third find.** A writer that had closed its file before the recovery made no further request, so nothing marked the file. An independent tester (a model) also published or sealed such files before their `close`.
The recovery's entry now marks each file that has a fence. It finds them in a new index, which costs one more cell per open file, written at the `open` and erased at the release.
It cannot tell an idle or dead holder from one that has lost bytes, so the fences that killed processes have left also mark their files. `fs incomplete list` shows them without a host.
That includes files that were accepted and published long ago, because only a truncation to zero ends a dead holder's fence. `accept` cannot end it: the holder may be alive, and write again. `KnownIssueWriterRecoveryTest` shows this.

An independent tester (a model) found that the entry skipped a file that an intent had locked, and published it. The resolution of that intent now marks it.

**Fourth find.** If the surviving log lacks the fence, only the writer can mark the file. The same tester showed four gaps there.

| Gap | Fix |
| --- | --- |
| The file was marked only at the next flush, so a rename or a seal could precede that. A late mark also undid an `accept` | The client checks all its fences once it learns of a recovery |
| A refused rename had already found the revocation, and the flush then reported nothing | The check reports any revocation that no loss has reported |
| `fsync` and `close` returned 0 for a file that the recovery had lost, or that was sealed since | Those two replies to the check count as a revocation |
| The report of a writer whose `O_TRUNC` was lost counted as superseded, because its truncation differed from the file's | After a recovery, a report with a later truncation than the file's marks it |

The client checks 64 fences per partition at a time. All at once delayed its other calls for 6 s with 48,000 open files.
Such a report also marks a file that was accepted before the writer's client learned of the recovery, because the log does not show whether the publication preceded the lost commits.

**What remains.** A file that was opened after the end of the surviving log keeps its earlier content without a mark, until its writer's client learns of the recovery, or for good if it was closed before. That log equals one of a run without the writer, and this is the loss which `--accept-data-loss` accepts. `KnownIssueWriterRecoveryTest` shows it.
A mount of release 0.2.0 has no fence, so it can still write behind lost commits if it held no registration at the end of that log. The same suite shows that.

**Tests.** `WriterRecoveryTest`, `RecoveredWriterTest` and `UnloggedWriterTest`.
