# A restored authority could not revoke its later keys

**Found by** an independent tester (a model).

**Symptom.** After `authority/` returned to a backup, `key revoke` refused the id of a key that was issued since, and the key kept working.

**Cause.** The command required the key's certificate, although the servers need only its id.

**Fix.** It revokes any well-formed id. For one without a certificate it still exits with 1, because a mistyped id must not look like success.

**What remains.** `key list` omits such a key, because only the lost directory had a record of it. Without its id, only a new authority ends its access.
`key issue` contacts no server, so until the key's first use, the restored directory and all servers equal those of a run that never issued it. Servers could record each key that connects, but that list would still lack a key that its holder keeps for later.

**Tests.** `KeyThatARestoredAuthorityLacksIsRevoked` and `KnownIssueRestoredAuthorityTest`.
