# The removal of a sealed tree left directories whose seal was lost

Found by an independent tester (a model).

**Symptom.** After a forced recovery, `fs rm --sealed-tree` left subtrees without a name. They counted for their quota, and were not in the trash.

**Cause.** The servers refused to remove an unsealed directory of the interior, and erased its entry anyway.

**Fix.** From feature version 6 on they remove and seal it, so it is emptied like the others.

**Test.** `RemovalOfATreeFreesADirectoryWhoseSealWasLost`.
