# With ACLs off, the owning group got the mask

**Found by** an independent tester (a model).

**Symptom.** A member of a group that the ACL denied opened a FIFO, and linked a file.

**Cause.** Such a mount hid ACLs from its kernel, which took the mask for the permissions of the group. No server checks these calls.

**Fix.** Every new mount lets the kernel check ACLs, and the setting only refuses new ones. It therefore no longer saves upcalls, which was 0 to 5% of `bench publish` ([ACLs](../acls.md)).

**Test.** `OwningGroupLacksTheMaskOfAFifoWhileAclsAreOff`.
