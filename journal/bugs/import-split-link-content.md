# `fs import --overwrite` kept the old content for a separated hard link

Found by an independent tester (a model).

**Symptom.** Two linked names became separate files with the same size and modification time. One kept its old content, and the import exited with 0.

**Cause.** Replacing the first name raised the change time of the shared object, so the second name counted as verified.

**Fix.** Before an import changes a file with several names, or one of those names, it creates an empty marker with the file's id in the target's root. While that exists, every import compares
the file's content. An import without a failed entry removes its markers. The first fix kept the change times only in memory, so an interruption lost them, and it missed a name that a directory replaces.

A mark on the file itself would have changed the attributes of its other names, and objects have no birth time.

**Cost.** A creation and a removal for each such file, and one more listing of the root.

**What remains.** The markers are found only by an import with the same `PATH`. Any other change to the target, such as a `chmod` or the import of a subdirectory by itself, also raises a change time. `--compare-content` does not depend on it.

**Tests.** `ImportSplitLinkTest`.
