# `shutil.move` published an incomplete file

**Symptom.** `os.rename` of an `abandoned` file gave `EIO`, but `shutil.move` exited with status 0 and left the partial bytes under the final name.

**Cause.** `shutil.move` copies and unlinks after any `OSError` of `rename`, not only after `EXDEV`. The file was readable, and its copy had no mark.

**Fix.** The client tells the mount which operands of a rename it has refused as incomplete. The errno cannot tell, because a lost write is reported with its own error, such as `ENOSPC`.
For 1 s, the same process gets `EIO` from a read-only `open` or an `opendir` of such an operand. Time in upcalls does not count, so a failover between the two calls changes nothing.
Refusing every process would also fail the `cat` with which a user inspects the file. The first version kept refusing after the file had been published, so a successful rename, an acceptance, a writable `open` or a lookup under another name now ends the refusal.
A takeover between the two calls first forgot the refusal, so refusals are now saved. A successor restarts each one that had not expired at its predecessor's last contact, for up to 5 s.

**Tests.** `IncompleteFilesTest.MoveThatCopiesAfterARefusedRenamePublishesNothing`, `RefusedRenamesTest` and `InheritedRefusalTest`.
