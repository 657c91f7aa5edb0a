# `link` gave `ENOENT` for a file that had a name

Found by three independent testers (models): after a `utime` of a replaced file, after the unlink of a link that another mount had added, and
after an unlink that raced an exchange.

## Cause

`vfs_link` fails without an upcall if the inode's link count is 0. A `SETATTR` reply installed that 0. `unlink` and `rename` decrement the count of the
inode that they looked up, although it may be outdated, or the servers may have removed another file.

## Fix

No reply to `SETATTR` or `LOOKUP` has 0 links. After an unlink or a replacing rename, `LinkCountGuard` asks whether the file still has a name. If so,
the daemon gives the inode one more link before it replies. The next lookup or `stat` corrects the count.

The guard closes its descriptors before that reply. At first it did not, and a tester (a model) got `EBUSY` from the next `umount`.

| Rejected | Reason |
| --- | --- |
| A refresh after the reply | A `link` that waits for the inode's lock runs first |
| The condition and `ESTALE` of `rmdir` | It misses an outdated count, and the kernel repeats a call only once |
| One more link in every `LOOKUP` | `inotify` would report no deletion |

## Tests

`MountRemovedObjectTest`.

## Cost

One more read from a server for each unlink and each rename that replaces a file, under the kernel's locks, and a few upcalls if the file has
another name. Not measured. The daemon opens the inode by handle, so the guard needs `CAP_DAC_READ_SEARCH`.
