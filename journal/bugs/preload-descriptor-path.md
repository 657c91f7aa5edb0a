# `/proc/self/fd` kept the name from before a preloaded rename

Found by an independent tester (a model).

**Symptom.** The link of an open descriptor had the old name, and later "(deleted)".

**Cause.** An `ioctl` cannot move the dentry of a file.

**Fix.** The daemon leaves the rename of a file that is open on its mount to the kernel, so that one takes the directory locks again. An `O_PATH`
descriptor causes no upcall, and still keeps the old name (`KnownIssuePreloadTest`).

**Test.** `DescriptorHasThePathAfterItsRename`. `FilesBypassTheKernelAndDirectoriesDoNot` now has its writer on the other mount.
