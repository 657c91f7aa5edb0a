# `fs import --overwrite` kept the old content for a separated hard link

Found by an independent tester (a model).

**Symptom.** Two linked names became separate files with the same size and modification time. One kept its old content, and the import exited with 0.

**Cause.** Replacing the first name raised the change time of the shared object, so the second name counted as verified.

**Fix.** An import judges an object with several names by the change time that it first saw. That takes memory for each such object.

**What remains.** An import that ends between the two names leaves the raised time to the next one (`KnownIssueImportTest`). `--compare-content` finds
the file. Objects have no birth time, and a lasting mark would change the attributes of the object's other names.

**Test.** `ImportSplitLinkTest.ReplacesTheContentOfEveryName`.
