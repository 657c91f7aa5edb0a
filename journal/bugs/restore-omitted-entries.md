# Restores and purges that omitted entries, or never ended

Independent testers (models) found these on real servers. The tests are in `TrashTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An idle client restored a part after `add-server`, with success | It scanned the partitions of its old map | Each call fetches the map, and so needs the control group | `IdleClientRestoresFromNewPartitions` |
| A file of a directory with a path of over 64 KiB was omitted, with success | That error counted as a lack of permission | The directory appears under an ancestor and its id | `FileOfADirectoryWithAnOverlongPathIsRestored` |
| A name became a hard link of a user's own copy | The search for an earlier copy ignored the permissions | It compares the mode, the group and the access time too. A copy that equals the source in all of these is still linked | `SimilarFileOfTheUserIsNotLinked` |
| A purged sealed tree entered the trash afterwards | Only the restore waited for the tree's removal | The purge is refused too, also if others own the directories | `SealedTreeIsPurgedOnlyOnceItIsCompletelyInTheTrash` |
| An open descriptor of a sealed tree's top stopped its removal | An open orphan was never tested for entries | It is | The same |
| After `fs rm --sealed-tree`, every trash command of the project failed | An old entry's directory inside that tree had no path, which ended the scan | It counts as a lost ancestor until the servers reach it | `UnfinishedRemovalOfASealedTreeDoesNotConcernOtherPaths` |
| One name in a sealed directory ended every restore | Any error stopped all workers | A refusal of one name is reported at the end | `SealedDirectoryRefusesOnlyItsOwnNames` |
| `/#ID` matched nothing | Every project was skipped, because none is on that branch | None is skipped for such a path | `EntryOfALostAncestorIsFoundInItsProject` |
| A removed tree of depth 20,000 blocked all restores of its project | Each entry's path was built by prepending, before the selection | Each directory is traced once, and only selected paths are built | None, because tests assert no speed |
