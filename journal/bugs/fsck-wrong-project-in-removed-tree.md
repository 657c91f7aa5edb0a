# `fsck` reported a wrong project in a removed sealed tree

**Found by** an independent tester (a model).

**Symptom.** After the removal of a sealed tree and of a project in it, `fsck` exited with 1 until the tree was purged.

**Cause.** An entry of a removed directory is not retagged, because it has no path and only awaits its purge. `fsck` did not know that state.

**Fix.** It accepts any project for a direct child of a removed sealed tree.

**Test.** `FsckCommandTest.RemovedProjectInARemovedSealedTreeIsNoDefect`.
