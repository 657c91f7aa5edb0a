# An undone rename leaves the replaced name absent (open)

**Found by** an independent tester (a model).

**Symptom.** `out.tmp` replaces `out`, and only the partition of `out.tmp` returns to a backup. After `force-recovery` the new file is
`out.tmp` again, and `out` is absent.

**Cause.** The repair removes an entry that its object does not record. The replaced file was deleted in an intact partition, so that
part cannot be undone.

**Failed attempt.** The repair completed the rename: it moved the only link of the restored file to the entry. That restored `out` in
this case, and did worse in two histories that leave the same records.

| History after the backup | Result |
| --- | --- |
| The job finishes writing `out.tmp`, and renames it | `out` had the partial content of the backup |
| `ln -f source out` | `source` vanished, although nobody had removed it |

Keeping both names would publish the partial file too.

**Why no repair can always keep the name.** `out` may hold only the old file or the complete new one. In the first history, the new
content was only in the discarded log. The old file is freed 9 minutes after the rename, and a backup can be older than any such
period. Neither version then exists on any disk, and an absent name makes a pipeline repeat its job.

Two narrower repairs were not built. Linking the old file again helps only within those 9 minutes. Recording the source name and the
file's previous change time in the entry helps only if the file was complete at the backup, and would add a dependency between the
steps of a rename, which are now prepared in parallel.

**Tests.** `KnownIssueTreeRepairTest`, `TreeRepairTest.ReplacingEntryNeitherPublishesAPartialFileNorRemovesALinkedName`.
