# A lookup of a moved directory's old name detached the mounts inside it

Found by an independent tester (a model): after a rename on another mount, `stat` of the old name unmounted a tmpfs below the directory.

## Cause

`d_invalidate` detaches the mounts below a dentry whose revalidation fails, wherever that dentry is by then. `fuse_dentry_revalidate` keeps it only
for three replies: the same node, `EINTR` and `ENOMEM`.

## Fix

Before such a reply, the daemon reads the mount tables. If the directory has a mount and still exists, it moves the dentry to its new entry. The reply must
still keep the dentry:

- If `/proc` shows that the call sends a `GETATTR` for the directory next, the reply is the old node, and that `GETATTR` gets `ESTALE`. The kernel repeats
  the call, and the old name is then no longer cached. This covers every path through the directory, and `stat`, `access`, `chdir` and a reading `open` of it.
- Any other call gets `EINTR`, and so does each if the directory is itself a mountpoint. The old node would make `mkdir` give `EEXIST`, or let the walk enter the mount.

A revalidation that arrives up to 1 s after the move is treated alike. Without that limit, a removed file with the old name got `EINTR` for ever.

After 16 consecutive failures to move the dentry, the mounts are detached, so that a caller which repeats after `EINTR` ends.
A mount on a file is still detached, because the daemon records no dentries of files. By reading, so is one in a directory whose entry the daemon needs
for another directory, as after `RENAME_EXCHANGE`.

## Test

`MountSubmountTest`. `KnownIssueSubmountTest` shows the `EINTR` and the mount on a file.
With six threads that poll the old name, 20 of 25 renames lost the mount before, and none afterwards.

## Cost

The first lookup of a cached directory's name after another client has renamed or removed it scans `/proc` for mount namespaces.
On a loaded machine with 18 visible processes it took 1.45 ms instead of 0.44 ms. The time grows with the number of processes.
