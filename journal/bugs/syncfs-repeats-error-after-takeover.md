# `syncfs` reported a lost write again after each takeover

**Found by** an independent tester (a model).

**Symptom.** `syncfs` gave `EIO` once more after each takeover, until the file was rewritten or truncated.

**Cause.** The saved state had the loss, but not whether the kernel already had its error.

**Fix.** The saved loss has that flag. It is set after the kernel has the error, so a crash in between repeats the report and never omits it. A later loss in the same file clears it in the same commit.

**Test.** `SyncfsReportsALostWriteOnce`.

**Cost.** One field in the saved state.
