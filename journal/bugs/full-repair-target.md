# A repair waited for a full server although others had space

**Found by** an independent tester (a model).

**Symptom.** With one dead and one full server among six, two chunk groups stayed at two replicas, and `remove-server` never ended.

**Cause.** The planner ignored free space, and replaced a move's target only if it was unreachable or leaving.

**Fix.** A target needs space for the replica and for those that are already moving to it. A move whose target becomes full gets another, or is
canceled. If no server has space, the repair waits, since a snapshot would use up the reserve that deletions need. The control group is exempt.

**Tests.** `FullTargetTest`.

**Cost.** None.
