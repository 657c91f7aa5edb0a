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

The foreign handle is now stale, also with `O_PATH`. A daemon without `CAP_SYS_ADMIN` cannot clone a mount, and keeps node 1.
It requests `FUSE_NO_EXPORT_SUPPORT`, so from Linux 6.9 on its mount neither issues nor opens any handle.

## Cost

The root's handles are stale between released and new mounts of one file system, and so are connectable handles of files in the root: 6 of a tester's 40 cases.
The fix was withdrawn once for that reason. It is back because a handle may give `ESTALE` but never another object, and because the root's handle can always be taken again
from the mountpoint.

The break cannot be avoided. A released mount issues and accepts only node 1 with generation 0 for the root, and those bytes are equal for all file systems.
Serving node 1 as a second inode of the root would keep stored handles valid on new mounts. But they would still open the wrong root, and each directory that is reached through
them would get a second inode.

## Test

`MountRootHandleTest`.
