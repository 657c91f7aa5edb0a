# Removed objects opened by handle, and not by path

Found by three independent testers (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A handle opened a deleted file: 180 of 600 calls | The first `OPEN` of a removed file got `ESTALE`, and its repetition was accepted after a lookup. The note outlived a repetition that ended early | No state is kept. `/proc` shows whether the call is `open_by_handle_at`, and only that is refused | `HandleOfARemovedFileIsStaleAfterAnOpenHasRacedAnUnlink` |
| Two `rm -rf` of one tree failed with `ESTALE` | The same rule refused `..` of a removed directory, which has no lookup | The same | `RemovedParentOfAnOpenDirectoryCanBeOpened` |
| An open, unlinked FIFO became stale after the grace period | The kernel sends no `OPEN` for a FIFO, so nothing retained it | The daemon retains a FIFO while the kernel has its inode | `OpenFifoOutlivesUnlinkAndTheGracePeriod` |

A FIFO that another client has removed now keeps its record until this kernel forgets the inode.
