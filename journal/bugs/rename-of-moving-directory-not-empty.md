# A rename of a directory that others were moving failed with `ENOTEMPTY`

**Found by** 2,000 [racing renames](../racing-renames.md) through mounts, about once in 10,000 calls. With four directories, it was 7 times in 3,500.

**Symptom.** `rename("y/x", "x")` failed with `ENOTEMPTY` while other clients moved `x` and `y` into each other. It should have succeeded, or failed with `ENOENT`. Nothing was changed.

**Cause.** The lookup of the source found `x` in `y`. Before that of the target, others moved `x` out and `y` into it. The kernel then had the target above the source's parent, which was true by then, and refused the call by itself.

**Fix.** If both lookups find one directory, and that is above the source's parent, the target gets a new node, so that the servers decide.

**Test.** `DirectoriesThatMoveIntoEachOtherAreNeverReportedAsNotEmpty` failed in 4 of 4 runs without the fix.
