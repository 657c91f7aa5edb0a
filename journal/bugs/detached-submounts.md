# A lookup of a moved directory's old name detached the mounts inside it

Found by an independent tester (a model): after a rename on another mount, `stat` of the old name unmounted a tmpfs below the directory.

## Cause

`d_invalidate` detaches the mounts below a dentry whose revalidation fails, wherever that dentry is by then. `fuse_dentry_revalidate` keeps it only
for three replies: the same node, `EINTR` and `ENOMEM`.

## Withdrawn fix

Commits 64aeba2 and f894211 have the code.

Before such a reply, the daemon reads the mount tables. If the directory has a mount and still exists, it moves the dentry to its new entry. The reply must
still keep the dentry:

- If `/proc` shows that the call sends a `GETATTR` for the directory next, the reply is the old node, and that `GETATTR` gets `ESTALE`. The kernel repeats
  the call, and the old name is then no longer cached. This covers every path through the directory, and `stat`, `access`, `chdir` and a reading `open` of it.
- Any other call gets `EINTR`, and so does each if the directory is itself a mountpoint. The old node would make `mkdir` give `EEXIST`, or let the walk enter the mount.

With six threads that polled the old name, 20 of 25 renames had lost the mount, and none did with this change. Another tester (a model) then found:

- `mv` takes `EINTR` to mean that its target is no directory. It replaced a symbolic link, lost a file and exited 0. That is worse than the bug.
- The mount table of a `chroot` omits the device of its root, so an unrelated one caused that `EINTR`.
- With 1,000 processes in 50 mount namespaces, the lookup of any remotely removed directory took 21 to 27 ms instead of 0.5 ms.

The first reply alone would keep that cost, and its `ESTALE` would reach a call that the kernel is already repeating.

## Test

`LookupOfAnOldNameDetachesTheMountsInside` is the expected failure.
