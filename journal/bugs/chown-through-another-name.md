# The new owner's fchmod gave EPERM after a chown on the same mount

**Found by** an independent tester (a model).

**Symptom.** In another PID namespace, a file was open by one name, and got a new owner through another. That owner's `fchmod` of the descriptor gave `EPERM` for about 0.7 s.

**Cause.** Such callers get one kernel inode for each name. The reply to the `chown` updated one inode, and the kernel checks `fchmod` against the other without an upcall.

**Fix.** Before the reply to a change of the owner of an open file, the daemon updates the file's other inodes. It waits at most 1 s for that.

**Cost.** One `statx` for each other inode of an open file.

**Test.** `NewOwnerCanFchmodAfterAChownThroughAnotherName`.
