# `syncfs` stores nothing

Found by a review, and reproduced by an independent tester (a model).

**Symptom.** `write` and `syncfs` succeed, the daemon is killed, and the file is empty.

**Cause.** The kernel sends no `SYNCFS` to a plain FUSE mount.

**Attempt (2421f2c, reverted).** `sync_filesystem` waits for the flusher thread, which sends a synchronous `SETATTR` for each dirty inode.
While open files had buffered writes or writable pages, the daemon kept one nameless inode dirty, and stored those files before it answered.
Without the writeback cache, only `generic_file_direct_write` dirties a FUSE inode, if the write ends beyond the size. `fuse_direct_IO` has
raised the size by then, so the daemon held its own writer on a locked page, and lowered the size with a short `READ`.

That made `syncfs` wait on a mount by root, but it harmed programs that never call it:

- A mount has one flusher, and its periodic and background passes send the same `SETATTR`. With a buffered write for a down partition, an
  independent tester (a model) saw the writer of a mapping in a healthy partition hang at 250 MB.
- The first buffered write after 100 ms without one took 5.4 instead of 1.9 ms (medians of 40, on a loaded machine).

Blocking the flusher is the mechanism itself, so the hang has no repair: a timeout would make `syncfs` return 0 early in the same outages.
The call also reported no lost write and could not be killed, and `sync` did not wait (`SB_I_NO_DATA_INTEGRITY`).

A second attempt measured the storing of each write before it returns: 2 instead of 139 to 150 MB/s for 4 KiB, and 40 instead of about 240 MB/s for 1 MiB.

**Fix.** The dirty inode is back, and the daemon replaces the blocked flusher. A hidden `fuseblk` mount makes `sync` wait, and a second inode carries errors.
[The design](../sync.md) has the cost and what remains.

**Tests.** `MountSyncTest`, `MountSyncSetupTest`, `MountSyncOutageTest`.
