# A project's key removed inner projects

**Found by** a reviewer (a model), and reproduced by an independent tester.

**Symptom.** `fs rm --sealed-tree` with the key of an outer project removed the files of an inner one, for which it got `EACCES`.

**Cause.** The servers checked only the top directory, and purge the rest without a key.

**Fix.** For a key with projects, the leader first walks up from the root of each other project while the directories are sealed, and refuses if it reaches the tree. That costs one query per project, and needs the control group and the partitions of those roots.

**Test.** `KeyRemovesNoSealedTreeWithAnotherProject`.
