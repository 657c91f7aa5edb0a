# Making `sync` and `syncfs` wait

A process writes, keeps the file open and calls `syncfs` or `sync`. Neither call sends an upcall to a mount of the type `fuse`, so both
[returned](bugs/syncfs-stores-nothing.md) while the bytes were in the daemon's buffer or in a modified page. An earlier version of this page claimed that no remedy exists.

Sources: Debian's Linux 6.1, and the patch that added `SB_I_NO_DATA_INTEGRITY`. The source of 7.3 was not available, so its behavior is from experiments.

## What the calls wait for

| | Linux 6.1 | Linux 7.3 |
| --- | --- | --- |
| The mount's flusher thread, which sends a synchronous `SETATTR` for each dirty inode | Both calls | Only `syncfs` |
| The reply to a page's `WRITE` | Neither | Neither |
| A `SYNCFS`, on a mount of the type `fuseblk` | Not sent | Both calls |
| A dirty page of a block device | `sync`, and `syncfs` on that device | The same |

## Options

| Option | Result |
| --- | --- |
| Storing each write before it returns | 1.1 instead of about 220 MB/s for writes of 4 KiB, and it misses stores to mappings. It is the fallback |
| Mounting as `fuseblk`, with a dirty page of its loop device before Linux 6.18 | A reviewer's (a model's) prototype worked. But the mount table would show the type `fuseblk.tetherfs` and a loop device as the source. Scripts match the documented `fuse.tetherfs` |
| `FUSE_HAS_SYNCFS` | Linux 7.3 lacks it, and the daemon requests it where it is offered |
| A dirty inode, and an empty `fuseblk` mount for `sync` | Chosen |

## The dirty marker

While a file is open for writing, the daemon keeps a nameless inode dirty. When its `SETATTR` arrives, the daemon makes the inode dirty again, writes back
every mapping, stores its buffers, and only then replies. `marker_inodes.cpp` explains how a FUSE inode becomes dirty. The daemon checks each time that the kernel took that path.

- **Periodic write-back sends the same `SETATTR`.** In an outage it blocks the flusher, which made the first attempt stall mappings in available partitions.
  The daemon now writes those back itself every 20 ms while it holds the reply.
- **A crash leaves no gap.** The kernel closes the dead daemon's descriptor of the marker, and that sends the `SETATTR`. A call then waits for this write-back.
  The successor makes the same inode dirty before it replies. The dead process remains until then.
- **Errors.** The kernel ignores the result of the `SETATTR`. After a lost write, a child process modifies a page of a second marker, whose `WRITE` fails.
  `syncfs` reports that once per descriptor, as on a local file system.
- **Unmounting.** The markers are open on a detached clone of the mount, and read-only. So they make neither `umount` nor a read-only remount fail, [unless the mount is unbindable](bugs/marker-mount-layouts.md).

## The sync device

From Linux 6.18 on, each daemon mounts an empty `fuseblk` file system on a loop device of one page, and attaches it nowhere. Its `SYNCFS` waits for the same stores.
The reaper holds its descriptors too, so a call keeps waiting through a crash. The kernel frees the loop device with the last of them.

## Cost

- A writable `open` after [a minute](bugs/sync-barrier-armed-per-file.md) without one took 9.9 instead of 4.5 ms (medians of 15, on an overloaded machine). Filling a mapping of 300 MiB took as long as before.
- One loop device per mount, from Linux 6.18 on.
- `sync` waits for every mount of its host that has unstored writes in an unavailable partition, or whose daemon is stopped. SIGKILL ends neither call, but [an unmount does](bugs/sync-waits-after-unmount.md).
- A daemon stores each write before it returns if it cannot open the marker or create the device. See [the conditions](../docs/mount-limits.md#sync-and-syncfs).

## What remains

| Case | Reason |
| --- | --- |
| A daemon without the marker does not wait for stores to mappings | The call sends it no upcall |
| `syncfs` returns 0 after the daemon and its reaper were both killed, or after `umount -f` | The kernel discards the error of an inode's write-back. It keeps that of a page, but only a living process's mapping makes a page dirty, and a `WRITE` that is held until the end would block each wait for write-backs. Neither was built |
| On Linux 7.3, `syncfs` can skip the marker | Its only pass of the flusher ends after as many pages as the host had dirty pages and used inodes at the start of the call. A mapping must modify that many more before the pass reaches it. Read in the source, and not reproduced: the test machine had 249,000 used inodes, and limited a mount to 63,000 modified pages. The marker cannot be kept first in the pass, since each of its write-backs moves it to the end |

**Tests.** `MountSyncTest`, `MountSyncSetupTest`, `MountSyncOutageTest`. They call `sync` itself only in a guest with Linux 6.1. Elsewhere they call `syncfs` on the sync device.
