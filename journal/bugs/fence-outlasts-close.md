# The fence of an expired lock outlasted its close

Found by an independent tester (a model). A regression of [an earlier fix](expired-lock-not-fenced.md).

**Symptom.** A `rename` or `unlink` failed with `EIO` after the descriptor with the expired `flock` had been closed.

**Cause.** `close` does not wait for RELEASE, and RELEASE only queued the unlock, which first stored other files.

**Fix.** A call that meets the fence waits for the RELEASE of closed descriptors. The fence on names and reads ends when
the unlock is requested; with over 16 owners of one file, that on the file itself ends as their unlocks complete. The
unlock of an expired lock waits for no other file.

**Test.** `MountExpiredLockTest.FenceEndsWithTheClose`.

**Cost.** Not measured: a fenced call may wait 50 ms before it fails.
