# A deferred lookup changed error codes

**Status.** Fixed before its release.

**Symptom.** For an existing name that was not cached, `RENAME_NOREPLACE` gave `EPERM` or `ENOTDIR` instead of `EEXIST`, and `O_EXCL` on a read-only mount `EROFS`. A rename onto another user's directory in a sticky one gave `EISDIR` instead of `EPERM`.

**Cause.** The mount answers [some lookups](../three-requests.md#nothing-else-in-series) with `ENOENT`. The kernel then went on to its later checks, or the servers made theirs in another order.

**Fix.** These calls keep their lookups, and so do a source with several links and a target with the name of one of its ancestors. The test is `KernelKeepsItsOrderOfErrorsForAnUncachedName`.
