# A non-owner's `chown(path, -1, -1)` of a setuid file returned 0

Found by an independent tester (a model). The mode did not change. A local file system gives `EPERM`, because the call would clear the bit.

**Cause.** With `FUSE_HANDLE_KILLPRIV`, the kernel sends a `SETATTR` without fields and checks no ownership. It sends the same before another user's write, which must succeed.

**Fix.** If `/proc` shows a `chown`, the daemon refuses a non-owner whose call would clear a bit. An unidentified call still returns 0 and keeps the mode.

**Test.** `MountEmptyChownTest`.

**Cost.** Not measured. One read of `/proc` for such a `SETATTR`.
