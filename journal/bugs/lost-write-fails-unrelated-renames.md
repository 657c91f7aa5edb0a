# One lost write failed unrelated renames, and many let a failed job publish

**Symptom.** After a lost write, a mount's directory renames gave `EACCES`, `EROFS` or `EDQUOT`, or waited for a partition that they did not use. After 4,096 later losses, a failed job could publish the unfinished output of its rerun.
Independent testers (models) found these.

**Cause.** Before each directory rename, the client resolved every file that it had failed to write, and took one without a path for one below the directory. It kept only 4,096 records.

**Fix.** The servers keep [failure marks](../writer-fences.md#failure-marks). The search remains only for a loss without one, whose record is never dropped.

**Tests.** `LossDoesNotMakeUnrelatedRenamesDependOnItsFile`, `ManyLaterLossesDoNotLetAFailedJobPublishItsRerun`.
