# `getcwd` and `fchmod` missed a remote change for an unlimited time

Found by independent testers (models). After a move on another mount, `getcwd` gave the old path and a lookup of it detached the mounts inside.
After a `chown` there, the new owner's `fchmod` gave `EPERM`.

## Cause

The kernel answers from its dentries and inodes [without an upcall](../limit-names.md).

## Partial fix

Every 400 ms the daemon reads the attributes of up to 4 objects that were already open at the previous poll, and refreshes the inodes whose owner differs or is unknown.

Every second it finds the working directories in `/proc` and the mountpoints in its own mount table, and resolves their paths in one request. It reconnects a dentry that is outdated in
two successive polls, and unhashes that of a removed directory.

At first the poll itself detached mounts: after `mv run previous; mv next run`, it could move `next` over the dentry of `run`. Postponing such a move
never ended after an exchange, a move below a new directory of the same name, or behind a mount of another namespace. The dentry in the way now gets its temporary
name first, and is reconnected afterwards. That of a removed directory is replaced.

| Rejected | Reason |
| --- | --- |
| Updating the kernel during a lease recall | A recall precedes its change, so the new owner or path is unknown. Unhashing the dentry would detach its mounts, and `setattr_prepare` ignores an invalidation |
| Polling every cached dentry | One `find` leaves millions |
| Reading the mount tables of all namespaces | That [took over 20 ms](detached-submounts.md) with 50 namespaces |

## Tests

`MountPollingTest`. `KnownIssueNameTest` shows the time before the poll.

## Cost

Not measured. One `statx` per process and second. The requests [are limited](idle-mount-load.md).
