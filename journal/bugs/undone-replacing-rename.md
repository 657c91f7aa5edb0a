# An undone rename left the replaced name absent

**Found by** an independent tester (a model).

**Symptom.** `out.tmp` replaces `out`, and only the partition of `out.tmp` returns to a backup. After `force-recovery` the new file is
`out.tmp` again, and `out` is absent.

**Cause.** The repair removes an entry that its object does not record. The replaced file was an orphan of an intact partition, without a record of its name.

**Failed attempt.** The repair completed the rename: it moved the only link of the restored file to the entry. That restored `out` in
this case, and did worse in two histories that leave the same records.

| History after the backup | Result |
| --- | --- |
| The job finishes writing `out.tmp`, and renames it | `out` had the partial content of the backup |
| `ln -f source out` | `source` vanished, although nobody had removed it |

Keeping both names would publish the partial file too.

**Fix.** If the new file is in another partition, the orphan's queue entry records the name and the new file. The repair gives the
orphan its parent link again, in one log entry, and the existing rule for a link without an entry does the rest. If the name has had other
files since, it may have been removed on purpose, so the orphan goes to `lost+found`.

Relinking alone would help only an operator who recovers within 9 minutes. The collector therefore keeps such an orphan while the new file's
partition does not answer, and from the start of a forced recovery until its repair has finished. A file that was freed before the outage
[cannot return](../recovery-limits.md#a-replaced-file-that-was-freed).

**Tests.** `TreeRepairTest`, `ReplacedOrphanTest`.

**Cost.** Such a rename stores its target name once more, and each batch of such orphans costs one request per partition. Not measured.
