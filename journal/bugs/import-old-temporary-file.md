# An import kept the partial file of an earlier release

Found by an independent tester (a model), before any release.

**Symptom.** After an upgrade, the repetition of a killed import left the `.tetherfs-import-` file of 34beb6b2.

**Cause.** Only names with three hashes counted as temporary.

**Fix.** Names of the earlier form are removed, as that release did. Such a file is not continued.

**Test.** `RemovesThePartialFileOfAnEarlierRelease`.
