# The daemon's own read crashed it and its successors

**Found by** an independent tester (a model).

**Symptom.** If a file grew from size 0 during the direct read with which the daemon waits for write-backs, the daemon and three successors crashed, and the mount ended.

**Cause.** The kernel then fell back to the page cache, and sent a `READ` for a descriptor that has no open file. Each successor repeated it.

**Fix.** Such a `READ` gets an error.

**Test.** `DaemonSurvivesItsOwnCachedRead` forces that fallback.
