# `..` left a chroot after a remote rename of its root

Found by an independent tester (a model).

## Symptoms

- Another mount renamed a job's root, and `mkdir -p` and `ls` then visited the new path. `..` took the job out of its chroot, or gave `ENOENT` in a bind mount.
- Below a bind-mounted subdirectory, and in a covered mount, a remote move gave lasting `ESTALE`.
- Opening the handle of a second inode detached the mounts inside the directory.

## Cause

`mkdir` gave the root a second inode. The next lookup moved the job's working directory below that one, and the kernel compares dentries to stop `..`.
The daemon's own walk could not pass a mountpoint or find a covered root. When one inode takes the name from another, the kernel detaches the
mounts in the loser.

## Fix

- No dentry moves to a path that has another inode of one of its ancestors. A lookup below the second inode gets new inodes instead, and a
  reconnection keeps the ancestors that the dentry has. Comparing only the parents would miss a move between two subdirectories of the root.
- After `EXDEV` the walk is repeated in an `open_tree` clone, which has no mounts inside. A covered root is opened through the caller's descriptors.
- An inode keeps the name while a mount table shows a mount inside it. The other one gets the right parent and no name.

## Second attempt

Another tester (a model) broke the first rule. A local rename between the two inodes, or a remote move out of the root and back, still displaced the directory,
and the reconnection then kept the wrong ancestor. The new inodes also granted one `flock` twice.

- On a path with a duplicate inode, each `GETATTR` reads the node of `/proc/TID/root`. A displaced directory moves back below that, or else below the first inode
  that it had, which may be the root of a bind mount. A caller that still reaches another inode of its root gets `ESTALE`.
- An open directory is moved and not duplicated.
- A lookup of the new name unhashed the old dentry, which detached its mounts. That is now refused too, and the tables of all mount namespaces count.

## Open: a root that `/proc` hides

The first inode is the wrong guess for a job whose root is the second. That needs no race. With the daemon in its own PID namespace, one process kept `job/work` open and locked,
`job` got a second inode, and a new process made that its root and read `work/../../input`. Two changes were built, each for the lookup that would move
an open directory between the inodes for such a caller. All of 10 rounds gave these results:

| That lookup | The read | A second `flock` of `work` | Listing `work` |
| --- | --- | --- | --- |
| Moves the directory (kept) | The file outside the root | `EAGAIN` | Works |
| Returns another inode | Correct | Granted | Works |
| Fails | `EIO` | `EIO` | `EIO` |

Both harm callers that have no chroot, so both were undone. Neither covers a local rename between the two inodes.

One inode cannot serve both roots. Its dentry has one parent, `follow_dotdot` stops only at the caller's own root dentry (Linux 6.12), and no upcall names that root.

## Tests

`MountContainerTest`, and `KnownIssueHiddenRootTest` for what is open. In a random load of 25 s with three chrooted processes, 8 of 1,634 calls had left the root; afterwards 0 of 5,012.

## Cost

Working directories below a second inode get second inodes too, with separate `inotify` watches. Before it unhashes a dentry, the daemon scans `/proc`. Not measured.
