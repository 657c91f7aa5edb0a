# An undone rename left the name of a hard-linked file absent

**Found by** an independent tester (a model).

**Symptom.** `out.tmp` replaces `out`, which has a second link, and only the partition of `out.tmp` returns to a backup. After `force-recovery`, `out` has neither version.

**Cause.** Only the orphan queue [recorded a replacement](undone-replacing-rename.md), and a file with another link is no orphan.

**Fix.** From feature version 6 on, such a rename also queues an item. Its collection frees nothing, and waits for the same conditions as that of an orphan. The repair adds the link again, also if the file has lost its other links since.
A file that was sealed since keeps its links. The item also has the time of the rename, because the file's change time may be later.

An independent tester (a model) removed the other link and let the outage last. The collector kept the item but freed its file, so a retained item now protects its file too.

**Cost.** One cell for about 9 minutes, for each rename that replaces one of several links with a file of another partition.

**Tests.** `TreeRepairTest.UndoneRenameReturnsAReplacedFileThatHasAnotherLink`, `UndoneRenamesReturnEveryNameOfAFileWhoseLastLinkWasRemoved` and `FreedReplacementTest.ReplacedLinkKeepsItsFileThroughAnOutage`.
