# Groups that were added during a forced recovery stayed unavailable

**Found by** an independent tester (a model), once.

**Symptom.** `force-recovery` timed out after a restore.

**Cause.** By reading: the control group served again and added groups for a joining server. Replicas on servers that were still
recovering compared their logs, and found no intact majority.

**Fix.** No group is added while an active server is recovering.

**Tests.** `RepeatedRecoveryTest.NoGroupIsAddedWhileServersRecover`. The timeout itself was not reproduced.

**Cost.** A new server gets its own groups only after such a recovery.
