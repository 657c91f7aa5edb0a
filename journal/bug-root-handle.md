# The root's kernel handle opened the root of another file system

Found by an independent tester (a model): `open_by_handle_at` with the handle of one cluster's root listed the root of another cluster.

## Cause

A FUSE handle is a node id and a generation. `fuse_get_root_inode` fixes them at 1 and 0, `fuse_lookup_name` resets any other generation of node 1,
and `fuse_get_dentry` finds that inode without an upcall.

## Fix

Node 1 is hidden. Its only subdirectory is the file system's root, whose node id has 56 bits of the file system's id. The daemon mounts the superblock in a
temporary mount namespace, clones that subdirectory with `open_tree`, and attaches the clone to the mountpoint. It translates the id where it reads
upcalls and sends replies, and answers the upcalls of node 1 with `ESTALE`.

| Rejected | Reason |
| --- | --- |
| Refusing each open of the root by handle | It refuses the file system's own handle too, and `O_PATH` sends no upcall |
| Replacing the mount at the mountpoint | For a moment, writes would reach the directory below it |

A daemon that may not create the namespace mounts node 1 as before: one without `CAP_SYS_ADMIN`, or in a `chroot` whose root is no mountpoint.
A mount by a user other than root admits only that user, who normally may not open handles.

## Test

`MountRootHandleTest`.

## Cost

Mount tables show the root `/.tetherfs-root`. The root's handles of earlier releases are stale on new mounts, and the reverse. With `O_PATH`, an old one
gives a descriptor that cannot be used. Each `..` walks the dentries up to the mount's root, as in any bind mount. Not measured.
