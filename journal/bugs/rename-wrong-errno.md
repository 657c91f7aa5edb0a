# `rename` gave an error that was right at no instant

Found by an independent tester (a model). `rename("x", "x")` gave `EISDIR` or `ENOTDIR` in 369 of 3,449 calls while another mount exchanged the file `x` with a
directory. A rename into a removed directory gave `EINVAL`, which ended with [entry timeouts](kernel-name-cache.md).

## Cause

The kernel compares the types from two lookups, and fails without a `RENAME`.

## Fix

If the types would differ, a second lookup of one name repeats the first result. For two names, the daemon reads the source again. If that is unchanged, the error was
right at the target's lookup. Otherwise it reports the target as absent, so that the servers decide. It does not if the kernel has the target directory hashed,
because the reply would detach its mounts, or if `/proc` does not show the call.

The new test then found that `rename` could return 0 without a `RENAME`: 6 of 3,247 calls. After a refusal, the private alias of the target overwrote the record of the source's
inode. If the repeated lookup then found the source's object, the kernel saw one inode twice. The record is now kept.

## Test

`RenameComparesTheTypesOfOneInstant`. Only failing renames pay for the extra read.
