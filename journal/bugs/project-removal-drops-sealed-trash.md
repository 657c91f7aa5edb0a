# `project remove` inside a removed sealed tree freed its files

Found by an independent tester (a model).

**Symptom.** After `fs rm --sealed-tree` of a tree that contained a project, and then `project remove`, none of its files reached the trash.

**Cause.** The interior enters the trash minutes later. By then the project's root had lost its mark.

**Fix.** A sealed root keeps its mark if an ancestor within its sealed tree was removed. The mark ends with the root's own removal.

**Test.** `ProjectThatIsRemovedAfterTheSealedTreeAroundItKeepsItsFiles`.
