# `lseek` used the size from before a truncation

Found by a review, and reproduced by an independent tester (a model).

**Symptom.** In a covered mount, `lseek` returned an old size while other threads called `fstat`.

**Cause.** A failure to lower the kernel's size counted as success: an unreachable inode, no free thread, or a timeout
of 2 s. A sleeping thread also counted as having lowered it, which was wrong after a stop of the daemon.

**Fix.** The daemon also reaches the inode through the caller's descriptors, waits for a thread, has no timeout, and
reads the size back. If the inode is unreachable, `lseek` and cached reads give `EIO`.

**Test.** `SeekInACoveredMountSeesARemoteTruncation`.

**Cost.** See [inode sizes](../inode-sizes.md#cost).
