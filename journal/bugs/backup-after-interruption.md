# Five bugs of `backup run`

Found by an independent tester (a model), before any release had the command.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A run that lost its cluster lacked every republished file | Old names were removed before the new bytes were copied | [A file is renamed over, and a directory is linked into `previous`](../backup.md#the-copy). A new file also gets its attributes before its name | `KilledRunKeepsAWholeVersionOfEachPathThatBothSnapshotsHave` |
| After one oversized file, every run failed | Each run resumed the same snapshot, and the partial file left no room for the state | A failed copy is removed, and the state's space is reserved. A resumed run that fills the target takes a new snapshot, and removes before it copies | `RunSucceedsOnceTheSourceFitsTheTargetAgain` |
| A target inside the source was accepted through a `--subdir` mount | The check followed the local path | It follows the cluster's parent links, in both directions | `OverlapIsRefusedThroughAMountOfASubdirectory` |
| A run succeeded although ext4 had clamped a time | `utimensat` reports no error for that | The attributes are read back | `TimeThatTheTargetCannotStoreIsAFailure` |
| The run after a raised quota failed with `EIO` | The mount correctly reported the previous run's lost write at the next `syncfs` | A run consumes that report first. The write was to a temporary file, because each file is synced before it gets its name | `WriteErrorOfAnEarlierRunFailsNoRun` |
