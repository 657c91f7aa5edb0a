# `fs import --overwrite` left a name absent

Found by an independent tester (a model).

**Symptom.** Readers found no entry while a directory replaced a file.

**Cause.** It was an `unlink` and then a `mkdir`.

**Fix.** The directory is created under a temporary name and exchanged with the file, which costs one more mutation.

**Test.** `NameIsNeverAbsentWhileADirectoryReplacesItsFile`.
