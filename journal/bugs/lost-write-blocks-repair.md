# A file with a lost write made the tree repair fail

**Found by** an independent tester (a model).

**Symptom.** Each run of `force-recovery` exited 1, and the file stayed without a name.

**Cause.** The repair locks a link with the step of a rename, which refuses such a file.

**Fix.** That step is marked as a repair, and skips the check. The file keeps its mark, so clients still cannot rename or link it.

**Test.** `ForcedRecoveryTest.RepairRestoresTheEntryOfAFileWithALostWrite`.

**Cost.** None.
