# `getxattr` returned an old ACL

**Found by** a reviewer and two independent testers (models).

**Symptom.** After another mount had changed an ACL, a descriptor or a new name gave the old one. A read, change and write then readmitted a revoked user.

**Cause.** The kernel caches both ACLs without a timeout. It drops them at a permission check and when it revalidates a name, and these calls have neither.

**Fix.** The daemon invalidates the inode before it answers the `GETXATTR` of an ACL. `__get_acl` then finds its sentinel gone, and does not keep the reply.
That includes `ENODATA`, so a `getxattr` no longer gives [a concurrent check](old-mask-of-another-thread.md) the old mask. Each successor on a mount that 34beb6b2 has served invalidates every inherited inode.
At first only the direct successor did, so its death left old ACLs cached, as an independent tester (a model) suspected.

The invalidation also makes the kernel discard the reply to each `GETATTR` in progress. The size rules and the refresh of permissions repeat their `statx` in that case, and the `GETXATTR` waits up to 100 ms
for such a `statx`, so that a loop of reads cannot starve it.

The kernel could also combine two states if an object's owner or group and its ACL both changed during one `access` or `chdir`, since it applies the reply to the owner that its inode has by then. Servers repeat every other check.
Those calls now get an ACL that is built from one state and names the owner and the group by their ids, with the mask applied. The kernel neither validates nor keeps it.

**Still open.** A call that `/proc` does not show may be a `getxattr`, so it gets the real ACL.

**Cost.** One more write to the device for each `GETXATTR` of an ACL, which a caller sends for each path component that it does not own. An `access` of a file with an ACL takes up to three more queries.

**Tests.** `MountAclCacheTest`, `tests/upgrade/kernel_cache_takeover.py`.
