# A new partition kept no trash until its first report

Named by an independent tester (a model), from the code.

**Symptom.** A file that was created and removed in a partition that `add-server` had just added would be freed without a trash entry, and no quota would apply there.

**Cause.** A leader learns both from the reply to its first usage report, 100 ms after its election or later.

**Fix.** Until then it refuses a step that would give it the first object of a project whose policy it lacks, and the sender retries.

**Cost.** While the control group is down, such a partition takes no first object of a project. A user's quota outside all projects still applies only after the report.

A retention of 0 was at first not stored, so a new leader waited for the control group although it knew the project. An independent tester (a model) found that (`NewLeaderNeedsNoControlGroupForAKnownProjectWithoutTrash`).

**Test.** `PartitionTakesItsFirstObjectOfAProjectOnlyAfterItsFirstReport`, which withholds the report. `FirstRemovalInANewPartitionIsKept` has no fault, and passes without the fix too.
