# The trash omitted earlier removals below a removed sealed tree

**Found by** an independent tester (a model), who saw it twice.

**Symptom.** Until the servers had emptied a removed sealed tree, `trash list` of its project omitted files that had been removed from it before the seal.

**Cause.** An entry stores only the id of its directory. A directory inside such a tree has no path, and no trash entry until the servers reach it. The scanner took it for lost.

**Fix.** The scanner asks the directory's partition for its parent and name, up to the removed top, and checks the caller's search permission at each step. A restore or a purge of such an entry is refused until the servers have reached its directory.

**Cost.** Two requests per such directory. Servers of an earlier release return no name, so the entries stay unlisted there.

**Tests.** `EarlierRemovalStaysListedWhileItsSealedTreeIsEmptied` and `PrivateDirectoryOfARemovedSealedTreeHidesEarlierRemovals`.
