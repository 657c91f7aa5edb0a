# A diverged learner of a forced recovery is not rebuilt (open)

**Found by** an independent tester (a model).

**Symptom.** Two of three disks were restored from a discarded history. `force-recovery` resumed from the intact server, but the groups stayed at one or two copies.
Emptying the data directories of the diverged servers cured it.

**Cause.** `rebuild_diverged_replicas` skips a group with a move, and needs a majority of all replicas. The move that promotes the learners waits for the diverged one.

**Fix.** None was tried. A move removes one server, so with two diverged learners it would wait for the other.

**Test.** `KnownIssueDivergedLearnerTest`.
