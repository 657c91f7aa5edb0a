# With root squash, one lost write failed unrelated renames

Found by an independent tester (a model).

**Symptom.** `mv` of a private directory gave `EACCES`.

**Cause.** The search for the lost file below the directory listed it as user 0.

**Fix.** After a refusal it lists the directory as its owner. If not even the owner may, the rename still fails, because
the file may be there.

**Test.** `SearchForALostWriteListsADirectoryAsItsOwnerIfRootIsSquashed`.

**Cost.** Two requests per private directory, while a lost write exists.
