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

A 32-bit `open_by_handle_at` opened a removed directory or FIFO. On x86-64 the daemon now [translates its number](unidentified-append.md)
(`HandleOfARemovedDirectoryOrFifoIsStaleInA32BitCall`).

## Open

**`O_PATH`.** In Linux 6.12, `fuse_get_dentry` sends a lookup only if the inode is not cached. `do_o_path` checks no permission, and FUSE has no `d_weak_revalidate`.
The call succeeded in 0.1 ms while the daemon was stopped, so the daemon cannot refuse it. On that descriptor, `fstat` gave a link count of 0, and reopening gave `ESTALE`.
After a lookup of the old name, the handle was stale. The local file system also opened a removed file whose inode an `O_PATH` descriptor held.

**Unidentified calls.** The `LOOKUP` of `name_to_handle_at`, followed by the `GETATTR` and `OPEN` of `open_by_handle_at`, equals an `open` that races the removal.
Only [a preceding refusal](removed-file-in-other-pid-namespace.md) tells them apart. For a directory, the upcalls equal those of reopening `/proc/self/fd/N`.
