# A forced recovery reported success and left a directory cycle

**Found by** an independent tester (a model).

**Symptom.** A job kept changing a directory in a cycle that a restore had formed. `force-recovery` exited with status 0, and the
directories stayed unreachable.

`fsck` also reported a consistent tree.

**Cause.** A cycle was confirmed only if no attribute of its directories changed between two reads. Both commands ignored the others.

**Fix.** They compare the versions of the parent links, which only a rename changes. That also finds a cycle of entries that is reachable
from the root. If renames disturb 8 walks, both commands fail with the advice to pause the clients. Breaking an unconfirmed cycle was
rejected, because concurrent renames can make a valid tree look cyclic.

**Tests.** `TreeRepairTest.CycleThatClientsChangeIsRepaired`, and the `FsckTest` cases with a changing cycle.

**Cost.** At most 7 more walks from each suspect, and 3 more reads for each changing directory. Not measured.
