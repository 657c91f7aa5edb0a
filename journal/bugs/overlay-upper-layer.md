# An overlay with its upper layer on a mount was unsafe

**Found by** three independent testers (models).

**Symptoms.** `setfacl` had no effect, a user gained a foreign setgid bit, and anyone could accept an incomplete file. Renamed and linked files gave `ESTALE`, some for good, so `dpkg` could not upgrade
a package. A copy-up set a directory's time back, and only root could create a removed name again.

**Attempt.** Each cause was traced in `fs/overlayfs` and `fs/fuse` of Linux 6.12, to find a reply that would be right.

| Cause | Remedy that was considered | Result |
| --- | --- | --- |
| A hard link is revalidated under its inode's first name | Long entry timeouts, since one host uses an upper layer | The kernel zeroes the timeout of a replaced or unlinked dentry, so that `LOOKUP` still comes, and [no reply is right](../overlayfs.md#hard-links) |
| | An inode for each name | `ovl_link` gives both names one overlay inode, whatever the reply to `LINK` has |
| Upcalls carry the mounter's credentials, so servers keep or clear the wrong privilege bits | Let the kernel clear them | `FUSE_HANDLE_KILLPRIV` applies to the whole mount, and without it a write undoes another client's `chmod` |
| Creations carry the caller's uid and the mounter's capabilities | Read the capabilities from `/proc` | It shows the thread's own, not the overridden ones |
| The mode after `setfacl`, and the times in a copy-up | Refresh the inode, and sample no times | Possible, but the rows above would remain |

**Fix.** The mount refuses the upper layer, as NFS does. overlayfs tests `RENAME_WHITEOUT` between two temporary names in its work directory, and that rename gets `EINVAL`. The daemon logs the cause.
Every other `RENAME_WHITEOUT` works, so an overlay that is mounted continues through a takeover, with the symptoms above. Lower layers work as before.

A tester had also seen `ESTALE` in an overlay with sealed lower layers, in 2 of 106 rounds of random calls. Since the kernel caches no names, 806 rounds with a local upper layer gave none.

**Cost.** An upper layer needs a local file system, or an image file on the mount.

**Test.** `UpperLayerIsRefusedAndKeepsItsFiles`. The testers' scripts for an upper layer now fail in their set-up, at the `mount`.
