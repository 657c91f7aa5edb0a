# An undone rename leaves the replaced name absent (open)

**Found by** an independent tester (a model).

**Symptom.** `out.tmp` replaces `out`, and only the partition of `out.tmp` returns to a backup. After `force-recovery` the new file is
`out.tmp` again, and `out` is absent.

**Cause.** The repair removes an entry that its object does not record. The replaced file was deleted in an intact partition, so that
part cannot be undone.

**Not fixed.** Completing the rename needs its source name, and the remaining records do not tell a rename from a link. Keeping both
names would let the next write to `out.tmp` change `out`. Neither was built.

**Tests.** `KnownIssueTreeRepairTest`.
