# Another mount's handle gave a directory a second inode

Found by an independent tester (a model).

**Symptom.** After `open_by_handle_at`, on a mount that had seen no rename, `flock` of a directory was granted twice,
`getcwd` gave `ENOENT` and `inotify` lost events.

**Cause.** The first mount had renamed a directory that another client had moved. The locks of `rename` blocked the move of
its dentry, so the lookup got an alias. That alias kept the name, and each later handle had its node id.

**Fix.** An alias that only a `rename` has looked up is not used again. The next lookup moves the first inode.

**Open.** An alias from another call, such as `mkdir` or a lookup during another thread's `rename`, stays: no upcall shows
whether its caller has kept a reference. The mount that opens such a handle cannot merge the inodes, because the kernel
identifies an inode by the handle's node id. `ESTALE` would break the stability of handles.

**Test.** `MountDirectoryAliasTest`, and `KnownIssueDirectoryAliasTest` for what is open.

**Cost.** Not measured. Until that lookup, each further `rename` of such a directory waits about 10 ms.
