# A restore could not rotate a key while two authorities were trusted

Found by an independent tester (a model).

**Symptom.** The restore procedure rotates a revoked server key while the cluster is stopped. That timed out until the old
authority was revoked.

**Cause.** The command asked the control group whether the old authority's client keys were revoked.

**Fix.** `authority/` records each revocation, and the command asks only if such a key has no record. For that case the procedure
names `key issue`, which contacts no server.

**Test.** `RotatesAServerKeyOfAStoppedClusterWithTwoAuthorities`.

**Cost.** One empty file per revoked key.
