# `rename` of a name to itself gave `EISDIR`

Found once by an independent tester (a model), in a history of racing renames that had no linearization.

**Cause.** The kernel looked up the source and got a file. It revalidated that entry as the target, got `ENOENT`, and looked it up
again, which found a directory. The daemon [repeats the first result](rename-wrong-errno.md) if the types differ, but the failed
lookup had erased its record.

**Fix.** A failed lookup keeps the record.

**Test.** `MountRenameTypeTest` changes the name while a proxy delays each lookup. Both tests failed in 6 of 6 runs without the fix.

**Cost.** No further request; not measured.

**The two exceptions of the earlier fix** were a cached target directory and a call that `/proc` does not show. `may_delete` sends a `GETATTR` for the source's directory before it compares the types.
That now gets `ESTALE`, and the kernel repeats the call. This needs a thread id, so [another PID namespace remains](../limit-names.md#callers-in-another-pid-namespace).
