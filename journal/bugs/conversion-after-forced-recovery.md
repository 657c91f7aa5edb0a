# A conversion after a forced recovery deleted the copies that a better log lists

**Found by** an independent tester (a model), from the code.

**Symptom.** The data directories return to a backup, and the data disks stay. After the forced recovery, the servers convert the backup's chunks. A second recovery from
another log lists those chunks as replicated, and finds no copy.

**Cause.** The retention after a recovery covered only files that the log does not list. A conversion, a repacking and a move of a fragment delete listed ones.

**Fix.** Until `configure --fragment-collection on`, those three skip the chunks and stripes from before the recovery. Repairs, removals of disks and the salvage of lost stripes continue,
because waiting would risk more. Keeping the old files beside the new stripes would also work, but takes more space than converting nothing.

**Test.** `CodedClusterTest.CodingAfterAForcedRecoveryKeepsTheFilesThatAnotherLogLists` covers the conversion. Repacking and moves have no test of their own.

**Cost.** Until that command, earlier chunks keep three copies, and earlier stripes their garbage and their code. `force-recovery` says so.

**Follow-up.** An independent tester (a model) found that `configure` and `status` then announced a conversion that never began. Both now name the command that resumes it. The same test checks that.

**Regression.** An independent tester (a model) then configured a narrower code and ran `remove-server`. The retained stripes had no server for their fragments, so it timed out and advised adding a disk.
The removal is now refused at once unless the remaining servers suffice for each code in a group with retained stripes, and the refusal names the command. Converting those stripes would delete what the retention keeps.
The totals of a group do not tell retained stripes from later ones, so the refusal also lasts while later ones are converted. An independent tester (a model) found that it then advised only the irreversible command. It now first advises waiting.
The test is `RetainedStripeTest.RemovalIsRefusedUntilStripesOfAWiderCodeCanBeConverted`. `KnownIssueRetainedStripeTest` shows the refusal for a later stripe.
