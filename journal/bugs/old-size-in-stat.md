# `stat` gave an old size during a local resize

Found by an independent tester (a model).

**Symptom.** `stat` missed an acknowledged append while `ftruncate` or `fallocate` ran on its mount.

**Cause.** The kernel accepts no reply during those calls. That `stat` then returns the inode's size is inferred from
the result.

**Fix.** Each `GETATTR` [sets that size](../inode-sizes.md) before its reply.

**Test.** `StatSeesARemoteAppendDuringLocalAllocations`.

**Cost.** See [inode sizes](../inode-sizes.md#cost).
