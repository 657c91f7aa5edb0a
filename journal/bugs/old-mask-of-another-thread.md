# The owning group got the mask of a removed ACL

**Symptom.** While another mount set and removed an ACL, `access` admitted a member of the owning group that neither state admits: 34 of 36,000 calls by four processes.

**Cause.** The kernel reads the mode, and then the ACL. The daemon tracked per thread whether that mode held a mask. But threads share the inode's mode and its cached absence of an ACL,
and all callers of another PID namespace have the thread id 0.

**Fix.** Once an inode has had an ACL, each permission check gets one, if only the three entries of the mode. The same run then had no wrong answer in 39,000 calls.

`getxattr` still gets `ENODATA`, which the kernel caches, so a check that spans both the removal and such a call can use the old mask. Never returning `ENODATA` would close that,
but `getxattr` would then show an ACL after each `removexattr`.

**Test.** `RemovalNeverGivesTheOwningGroupTheOldMask`.
