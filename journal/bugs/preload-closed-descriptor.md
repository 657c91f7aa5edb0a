# A preloaded `renameat` to a closed descriptor replaced a file

Found by an independent tester (a model).

**Symptom.** It returned 0 instead of `EBADF`, and replaced a file in the directory of the source.

**Cause.** The library opened that directory, which took the number of the closed descriptor.

**Fix.** It has only one directory open at a time.

**Test.** `RenameFromOrToAClosedDescriptorChangesNothing`.
