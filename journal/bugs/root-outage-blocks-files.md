# An outage of the root's partition blocked calls on other partitions

Found by an independent tester (a model). An unlock with an inherited mapping, `LOCK_NB` after a `close`, and `fstat` after a remote truncation all hung.

## Cause

The daemon opens its own root for `open_by_handle_at`, which refuses an `O_PATH` descriptor, and for a `BackgroundBarrier`. The permission check of that open sent a GETATTR to the root's partition.

## Fix

The daemon answers that GETATTR with the permissions that the inode already has. It first invalidates the attributes, so the kernel discards the reply.
It still asks the servers while those permissions are unknown, as during their refresh after a remote `chmod` of the root.

A permanent descriptor of the root would make `umount` fail. A daemon without `CAP_DAC_READ_SEARCH` opens inodes by path, and still needs the partitions on it.

## Test and cost

`MountRootOutageTest`. Not measured: a notification replaces a request.
