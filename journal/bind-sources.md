# A bind mount retains its source

## Problem

Container runtimes bind-mount single files, such as a reference or a config file. After a client removed or replaced the source's name,
`open` of the bind mount gave `ESTALE`. On ext4 it gives the old content.

Two rules caused that. An orphan that no descriptor retains is collected after the grace period. And the daemon refuses to open such an
orphan without a lookup in the same call, because a removed file's handle must be stale. An `open` of a bind mount has no lookup.

## Options

| Option | Result |
| --- | --- |
| Retain every inode until its FORGET | The kernel keeps the inode of a remotely removed file until memory is short, so the space of deleted files would not return. Each cached inode would also be reported to the servers |
| Open any orphan that still exists | Fixes the first minutes only, and revives stale handles in unidentified calls |
| Evict the dentry of a removed file, and retain the inode if no FORGET follows | The daemon does not learn of a remote removal without a grant, and `INVAL_ENTRY` needs the directory's lock |
| Read the mount tables | Chosen |

`mount(2)` sends only the upcalls of a path walk, so `BindSources` reads `mountinfo` of one process per mount namespace. It gets each
source's id with `statx(AT_STATX_DONT_SYNC)`, which sends no upcall for the source. It does so four times per grace period, and before it
refuses an `open` for the last time. The first refusal of a known thread reads nothing, because the kernel repeats that call, and a race
with a rename then ends with a new lookup.

## Limits

A bind mount is not found if it is covered, or if its namespace has no process that the daemon may inspect. Its `open` then gives `ESTALE`
as before. The first version also walked to mountpoints inside TetherFS. That looked up the old names of moved directories, which detached the
mounts in them, and four `MountPollingTest` cases hung. Such bind mounts are now skipped. `open_by_handle_at` stays stale for a removed source.
