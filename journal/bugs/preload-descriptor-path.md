# `/proc/self/fd` kept the name from before a preloaded rename

Found by an independent tester (a model).

**Symptom.** The link of an open descriptor had the old name, and later "(deleted)".

**Cause.** An `ioctl` cannot move the dentry of a file.

**Fix.** The daemon leaves the rename of a file that is open on its mount to the kernel, so that one takes the directory locks again.
An `O_PATH` open sends only a `LOOKUP`, so a mount with `--allow-preload` reads the system call of each from `/proc`. It leaves a file that may have been opened so to the kernel, until that forgets the inode.

**What remains.** An `O_PATH` open through a handle or `/proc/PID/fd` sends no upcall at all (`KnownIssuePreloadTest`), and a successor does not know the earlier ones. No request tells whether a dentry is in use
without unhashing it, so only leaving every rename to the kernel is right for those, which is the mount without the option.

**Test.** `DescriptorHasThePathAfterItsRename`, `PathDescriptorHasThePathAfterItsRename`. `FilesBypassTheKernelAndDirectoriesDoNot` now has its writer on the other mount.
