# An interrupted forced recovery looked finished

**Found by** an independent tester (a model).

**Symptom.** After `force-recovery` was killed before its tree repair, `status` was healthy and the plan said that nothing was left to do. Files that a rename across partitions replaced were never freed.

**Cause.** No command read `ClusterMap.awaits_tree_repair`.

**Fix.** `status` is `degraded` and prints the command that finishes the recovery. The plan exits with status 1.

**Test.** `TreeRepairTest.StatusAndPlanReportAnUnfinishedRepair`.

The tester's script waits for a healthy `status` after the interruption, so it now ends in its set-up, with that problem and remedy as the output.
