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
- An inode keeps the name while the daemon's mount table shows a mount inside it. The other one gets the right parent and no name.

## Tests

`MountContainerTest`. In a random load of 25 s with three chrooted processes, 8 of 1,634 calls had left the root; afterwards 0 of 5,012.

## Cost

Directories in use below a second inode get second inodes too, with separate locks and `inotify` watches.
