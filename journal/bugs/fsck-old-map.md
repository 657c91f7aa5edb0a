# `fsck` skipped the partitions that an old map lacked

**Found by** an independent tester (a model).

**Symptom.** After a removed server had started again, `fsck` sometimes exited 0 despite defects.

**Cause.** It scanned the partitions in the map of the first server that answered.

**Fix.** The control group confirms the map after the check, which is repeated if groups were missing. Confirming it first would add a
timeout to each check of an unavailable cluster.

**Test.** `FsckOldMapTest`.

**Cost.** `fsck` exits 4 while the control group is unavailable.
