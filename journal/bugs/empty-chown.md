# A non-owner's `chown(path, -1, -1)` of a setuid file returned 0

Found by an independent tester (a model). The mode did not change. A local file system gives `EPERM`, because the call would clear the bit.

**Cause.** With `FUSE_HANDLE_KILLPRIV`, the kernel sends a `SETATTR` without fields and checks no ownership. It sends the same before another user's write, which must succeed.

**Fix.** If `/proc` shows a `chown`, the daemon refuses a non-owner whose call would clear a bit.
It does the same if the file is not open on the mount, because `file_remove_privs`, the other source of that `SETATTR`, needs an open file.

**Open.** An unidentified call returns 0 and keeps the mode while the file is open on the mount. A refusal would fail another user's `fallocate`.
A caller in another PID namespace counts as a member of the file's group, so it also gets 0 for a setgid file that the group may not execute.

**Test.** `MountEmptyChownTest`, `MountUnidentifiedChownTest`, and `KnownIssueUnidentifiedChownTest` for an open file.

**Cost.** Not measured. One read of `/proc` for such a `SETATTR`.
