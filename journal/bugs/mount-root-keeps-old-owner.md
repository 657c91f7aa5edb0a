# A mount's root kept its old owner

**Found by** an independent tester (a model).

**Symptom.** After a remote `chown`, the new owner's `chmod` of the mountpoint gave `EPERM` until something called `stat` on it.

**Cause.** That call sends no upcall before the kernel checks the owner, and the poll covered only open objects.

**Fix.** The poll covers the root every 20 s, which is at most one more request per mount in that time.

**Test.** `NewOwnerCanChmodTheMountpoint`.
