# `touch` and `link` restored an old size

Found by an independent tester (a model).

**Symptom.** With a starved caller of `utimensat`, 4 of 625 pages lost synced stores, and 4 faulted inside the file.

**Cause.** The kernel applies the size in such a reply when its caller next runs, and drops the pages beyond it.

**Fix.** The reply has the [inode's current size](../inode-sizes.md), and growth waits until its caller has run. Such a
reply is never queued, because its sleeping caller would count as having run.

`/proc` does not show a caller in another PID namespace. But the caller of a `SETATTR` or `LINK` holds the inode's lock
until it has applied the reply. So before the next change of size, a thread of the daemon takes that lock. An upcall that
may itself hold the lock cannot wait for that. A `GETATTR` without a descriptor leaves the kernel's size unchanged after
500 ms. One with a direct descriptor is of `lseek`, and so proves that the lock was released.

The first version deadlocked under a tester's load. The `LINK` of an alias holds the alias's lock, so its reply could be
sent during an `lseek`, which then waited for its own lock (`SeekFinishesWhileAnotherNameOfTheFileIsLinked`).

**Open.** With a cached descriptor, `lseek` and `read` send the same upcall, which proceeds after 2 s. The wait for the
lock of an alias has that limit too. The daemon does
not wait if it cannot reach the inode. The permission check of `setxattr` holds the lock and cannot be told from a `stat`,
so it waits for the whole timeout (`KnownIssueInodeLockTest`). In both cases the daemon sees a `GETATTR` of thread 0 and a held
lock, whose holder the kernel does not show. A shorter timeout would replace this delay by old sizes after `fstat`. Taking the lock
right after each `SETATTR` would only narrow the case, and the daemon's descriptor would make an `umount` after `tar` fail with `EBUSY`.
Neither was built.

**Test.** `DelayedCallerOfUtimensatDoesNotRestoreAnOldSize`, in both kinds of PID namespace, and
`CallsUnderTheInodeLockFinishAfterARemoteAppend`.

**Cost.** A starved caller delays the next growth of that file on its mount.
