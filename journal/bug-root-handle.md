# The root's kernel handle opened the root of another file system

Found by an independent tester (a model): `open_by_handle_at` with the handle of one cluster's root listed the root of another cluster.

## Cause

A FUSE handle is a node id and a generation. `fuse_get_root_inode` fixes them at 1 and 0, `fuse_lookup_name` resets any other generation of node 1,
and `fuse_get_dentry` finds that inode without an upcall.

## Withdrawn fix

Commit 2160d3f has the code.

Node 1 is hidden. Its only subdirectory is the file system's root, whose node id has 56 bits of the file system's id. The daemon mounts the superblock in a
temporary mount namespace, clones that subdirectory with `open_tree`, and attaches the clone to the mountpoint. It translates the id where it reads
upcalls and sends replies, and answers the upcalls of node 1 with `ESTALE`.

| Rejected | Reason |
| --- | --- |
| Refusing each open of the root by handle | It refuses the file system's own handle too, and `O_PATH` sends no upcall |
| Replacing the mount at the mountpoint | For a moment, writes would reach the directory below it |

The foreign handle was then stale, also with `O_PATH`. But another tester (a model) showed that so were the root's handles between released and new mounts of one
file system, and connectable handles of files in the root: 6 of 40 cases. That affects every upgrade, and the bug only a program that passes a handle to the wrong
file system.

The two cannot both be avoided. A released mount issues and accepts only node 1 with generation 0 for the root, and those bytes are equal for all file systems.

## Test

`RootHandleOpensOnAnotherFileSystem` is the expected failure.
