# A forced recovery left operations half applied

**Found by** reasoning about the design of forced recovery.

**Symptom.** After one partition had returned to a backup, a renamed file had both names or neither, and directories could form a
cycle. `fsck` reported that, but only a dangling entry could be removed.

**Cause.** An entry is in the partition of its directory, and the parent link in that of its object. Each partition resumes from its
own log.

**Fix.** `force-recovery` ends with a repair (`src/verify/fsck/tree_repair.h`). A rename changes the links of an object in one step, so
making the entries follow the links either completes or undoes it. Each repair is a transaction of the existing steps that confirms its
defect under their locks. The scan therefore needs no quiet tree.

| Alternative, not built | Why not |
| --- | --- |
| Make the links follow the entries | A rename has two entries, so both names or neither would remain |
| Repair only what `fsck` confirms | It skips a file that is written during the check |
| Reuse an existing `/lost+found` | Another user may own it |

A file that refers to a lost chunk is left to the operator, because zeros in its place would be wrong data. Below feature version 4 the
command fails if there is a defect, and repairs it when it is repeated after the upgrade.

**Tests.** `TreeRepairTest`, `PartialLossTest`.

**Cost.** One scan of the tree per forced recovery, and usually three or four if there are defects. Not measured.
