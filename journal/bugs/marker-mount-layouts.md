# `syncfs` missed mappings in three mount layouts, and the markers made `umount` fail

Found by an independent tester (a model), in the [fix of `syncfs`](../sync.md).

| Layout | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Only another mount namespace has the mount | `syncfs` returned before a mapping was stored, or `umount` there gave `EBUSY` | The daemon had no path. It found no user in `/proc`, or opened its markers on that user's mount | It clones the mount inside that namespace |
| The mountpoint is read-only, and a bind mount is writable | The same for `syncfs`, and each write was synchronous | The clone was read-only | The clone is made writable |
| The mount is unbindable | The same | It cannot be cloned | The markers are opened on the mount itself |

Only an `open` or a `write` repeated a failed attempt. A timer now does too.

**Cost.** `umount` of an unbindable mount gives `EBUSY` for up to half a second after the last writable file is closed.

**Test.** `MountSyncLayoutTest`.
