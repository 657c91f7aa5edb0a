# `..` left a chroot beside a sealed directory

**Found by** an independent tester (a model).

**Symptoms.**

- Another mount moved a chroot's root and sealed its new parent. `../../../../outside` then opened a file outside the chroot.
- `..` led to a directory's old parent, if that was sealed after the move.
- A working directory that was moved into a sealed directory was never reconnected, and the handle of a second inode in a sealed tree gave `ESTALE`.
- After a `chmod` of any file, a rename's first lookup in a sealed tree gave `ENOENT` for a name that existed.

**Cause.** The kernel cached a sealed tree's names and attributes for an hour. Those are final on the servers, but the kernel's dentries may date from before the seal.
The daemon corrects a dentry, confines `..` and separates two calls in the `GETATTR` of a directory, which no longer came. Its own lookups could not replace a name with a timeout.

**Fix.** The kernel caches only on a mount whose root was sealed at its first `GETATTR`. No dentry of such a mount is older than the seal. There, each lookup ends the thread's
recorded call, and the handle of a second inode gets its temporary name below the true parent instead of the cached one.

A successor of 34beb6b2 invalidates the inherited attributes. From Linux 6.2 on it also expires the names of directories. Before that, the notification would detach mounts, so those names
last for their hour, and a second inode among them is reconnected only afterwards.

**Cost.** A sealed tree on any other mount costs as many upcalls as an ordinary tree. Its files still use the page cache without revalidation.

**Tests.** `DotDotStaysInAChrootThatWasMovedIntoASealedDirectory`, `DotDotFollowsAMoveOutOfADirectoryThatIsThenSealed`, `HandleOfASecondInodeOpensBesideTheFirst`,
`RenameThroughASealedDirectorySucceedsAfterAChmod`.
