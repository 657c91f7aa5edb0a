# A page fault gave SIGBUS while two mounts truncated the file

**Found by** CI on Linux 6.1, where `PageFaultsSucceedWhileTwoMountsTruncateTheFile` died in 2 of 6 further runs.

**Symptom.** A load from the first byte of a mapping gave `SIGBUS`, although the file was never shorter than 999 bytes. The daemon's log said that the kernel did not accept the file's size.

**Cause.** A local `ftruncate` had its reply, and waited for the page that a `READ` had locked. Another mount then extended the file. The `READ` found that size, and recorded the largest one that the kernel could still have.
The pending reply kept the lower bound below it, and a page is padded for a fault only while the two are equal. So the `READ` and the truncation waited for each other until the `READ` failed.

**Fix.** A `READ` does not raise the recorded size past a pending reply. After 32 attempts it pads the page at the truncation's size, and the truncation's caller then evicts it.

**Test.** `PageFaultRaceTest`, on the kernel model.

**Cost.** None is expected: the refused change of size could not complete before.
