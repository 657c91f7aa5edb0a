# `getxattr` returned an old ACL

**Found by** a reviewer and two independent testers (models).

**Symptom.** After another mount had changed an ACL, a descriptor or a new name gave the old one. A read, change and write then readmitted a revoked user.

**Cause.** The kernel caches both ACLs without a timeout. It drops them at a permission check and when it revalidates a name, and these calls have neither.

**Fix.** The daemon invalidates the inode before it answers the `GETXATTR` of an ACL. `__get_acl` then finds its sentinel gone, and does not keep the reply.
That includes `ENODATA`, so a `getxattr` no longer gives [a concurrent check](old-mask-of-another-thread.md) the old mask. Each successor on a mount that 34beb6b2 has served invalidates every inherited inode.
At first only the direct successor did, so its death left old ACLs cached, as an independent tester (a model) suspected.

The invalidation also makes the kernel discard the reply to each `GETATTR` in progress. The size rules and the refresh of permissions repeat their `statx` in that case, and the `GETXATTR` waits up to 100 ms
for such a `statx`, so that a loop of reads cannot starve it.

**Still open.** If an object's owner or group and its ACL both change during one `access` or `chdir`, the kernel can combine two states. It reads the inode's owner after the reply, and another thread's `GETATTR` may
have replaced that by then. Servers repeat every other check.

**Cost.** One more write to the device for each `GETXATTR` of an ACL, which a caller sends for each path component that it does not own.

**Tests.** `MountAclCacheTest`, `tests/upgrade/kernel_cache_takeover.py`.
