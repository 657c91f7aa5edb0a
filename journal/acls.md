# POSIX ACLs

## Problem

Copying a tree in dropped its ACLs, which gives the owning group the permissions of the mask.

## Representation

| Option | Result |
| --- | --- |
| The ACLs in `Attributes` | Not built. Every copy of that struct would own memory, and every reply would carry up to 1 KiB more |
| Cells of the extended attributes | Not built. Each permission check would read a second cell |
| **In the object's record and in grants, with two flags in `Attributes`** | The calls for extended attributes serve the library, the import and the history checker |

A creation sends the mode after the umask, and the cleared bits separately. A server of an earlier release thus needs no feature check. The bits must have no effect without a default ACL:
a first version used them to clear setgid, so replicas could diverge during an upgrade.

## The mount

Each permission check of the kernel drops the inode's ACL and fetches it again, so a remote change needs no invalidation. That costs one upcall per component that the caller does not own.
No way around it was found. `ENOSYS` for `GETXATTR` would end all extended attributes. Without `FUSE_POSIX_ACL` the daemon would have to report a wider mode, and `access` would be wrong.

| Case | Handling |
| --- | --- |
| The ACL is removed between the `GETATTR` and the `GETXATTR` of one check | For an inode that has had an ACL, the daemon answers each check with the three entries of the current mode. Without an ACL, the kernel would apply the [old mask](bugs/old-mask-of-another-thread.md) to the owning group |
| An inode gets the attribute timeout of a sealed tree | It is invalidated first, because it may hold an ACL from before the seal |
| The daemon's own calls, with nothing cached | They get `EACCES`, which the kernel does not cache and root overrides, so they wait for no partition |
| A caller whose groups are unknown | It gets a group of the ACL that the kernel has just checked, and never the owning group by the mask |

A tester (a model) found that a mount without `FUSE_POSIX_ACL` let a denied user pass a directory through cached names. Such a mount now caches no name below an ACL.

## The default

They were to be on if that costs `publish` at most 10%. `scripts/bench_projects.sh`, alternately, on an idle machine with 32 cores: 4 mounts, as a user who does not own the first directories.

| Foreign directories | Clients | Files/s, off | On | Change of the median |
| --- | --- | --- | --- | --- |
| 1 | 1 | 215, 177, 187 | 168, 182, 193 | -3% |
| 1 | 64 | 1,328, 1,155, 1,161 | 1,151, 1,166, 1,197 | 0% |
| 4 | 1 | 213, 177, 191 | 153, 182, 184 | -5% |
| 4 | 64 | 1,118, 1,054, 1,030 | 1,070, 1,069, 1,079 | +2% |

The first pair alone differs by up to 28%, and the other two by at most 5%. Its first run was the first on that machine. So they are on.

Tools pay more, because `EOPNOTSUPP` used to stop their questions. For a tree of 96 objects:

| Command | Upcalls, off | On |
| --- | --- | --- |
| `cp -a` | 1,191 | 1,203 |
| `ls -lR` | 510 | 1,464 |
