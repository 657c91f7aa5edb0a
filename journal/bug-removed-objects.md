# Removed objects opened by handle, and not by path

Found by three independent testers (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A handle opened a deleted file: 180 of 600 calls | The first `OPEN` of a removed file got `ESTALE`, and its repetition was accepted after a lookup. The note outlived a repetition that ended early | The note ends with its call, and a call that `/proc` shows to be `open_by_handle_at` is always refused | `HandleOfARemovedFileIsStaleAfterAnOpenHasRacedAnUnlink` |
| Two `rm -rf` of one tree failed with `ESTALE` | The same rule refused `..` of a removed directory, which has no lookup | Other known calls open a removed directory | `RemovedParentOfAnOpenDirectoryCanBeOpened` |
| An open, unlinked FIFO became stale after the grace period | The kernel sends no `OPEN` for a FIFO, so nothing retained it | The daemon retains a FIFO while the kernel has its inode | `OpenFifoOutlivesUnlinkAndTheGracePeriod` |

A FIFO that another client has removed now keeps its record until this kernel forgets the inode.

The first attempt deleted the note, and opened a removed file for every call but that one. Another tester (a model) showed that an `O_PATH` descriptor could then reopen
a file just before its collection, and that handles opened removed files if `/proc` hid the call. So files need the lookup again
(`RemovedFileThatNothingRetainsCannotBeReopened`). The handle of a retained FIFO opened too, so its `GETATTR` is refused (`HandleOfARemovedFifoIsStale`).
