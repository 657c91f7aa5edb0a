# One lost write failed unrelated renames, and many let a failed job publish

**Symptom.** After a lost write, a mount's directory renames gave `EACCES`, `EROFS` or `EDQUOT`, or waited for a partition that they did not use. After 4,096 later losses, a failed job could publish the unfinished output of its rerun.
Independent testers (models) found these.

**Cause.** Before each directory rename, the client resolved every file that it had failed to write, and took one without a path for one below the directory. It kept only 4,096 records.

**Fix.** The servers keep [failure marks](../writer-fences.md#failure-marks). The search remains only for a loss without one, whose record is never dropped.

A tester found a remainder under a project's key. The servers refuse the path of a file that has left the project, so every directory rename gave `EACCES` until the loss was reported.
If a rename had ended the failure mark, they refused that report too, and the error lasted. The client now searches the renamed directory for such a file.

**Cost.** While that file exists outside the project, the mount repeats the report each second, and each of its directory renames lists the renamed tree. If the key squashes root, it lists again with the caller's credentials. The rename still gives `EACCES` unless one of the two can list the whole tree.
The report is not dropped, because the file may return to the project.

**Tests.** `LostWriteOutsideTheProjectFailsNoUnrelatedDirectoryRename`, `LostWriteOutsideASquashedProjectFailsNoRenameOfAPrivateDirectory`, `LossDoesNotMakeUnrelatedRenamesDependOnItsFile`, `ManyLaterLossesDoNotLetAFailedJobPublishItsRerun`. `KnownIssueKeyScopeTest` shows the remaining `EACCES`.
