# A forced recovery reported success and left a directory cycle

**Found by** an independent tester (a model).

**Symptom.** A job kept changing a directory in a cycle that a restore had formed. `force-recovery` exited with status 0, and the
directories stayed unreachable.

**Cause.** A cycle is confirmed only if none of its directories changes between two reads. The repair ignored the unconfirmed ones.

**Fix.** It tries 8 times, and then fails with the advice to pause the clients and repeat the command. Breaking an unconfirmed cycle was
rejected, because concurrent renames can make a valid tree look cyclic.

**Tests.** `TreeRepairTest.CycleThatClientsChangeIsRepairedOrReported`.

**Cost.** At most 7 more walks from each suspect. Not measured.
