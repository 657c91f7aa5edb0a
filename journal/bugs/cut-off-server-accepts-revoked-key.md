# A cut-off server accepts a revoked key

**Found by** a developer (a model), by reading. A reviewer (a model) refuted the proof that it has no fix. **Open.**

**Symptom.** `key revoke` exits with 0 while a server is down or cut off, and names that server. It goes on serving the key its sealed trees, chunks, map and status, without a bound.

**Cause.** A server accepts a key until it learns of the revocation. The [proof](../recovery-limits.md#revocations-that-a-server-has-not-seen) holds for the keys of admins and servers. No recovery needs a client's.

**Attempt.** In aebd9638 a server answered clients only under a trust lease of 40 s. It renewed the lease by fetching the map from the control group's leader, or else from half of the servers.
`key revoke` waited for the lease of a silent server to end.

| Option | Finding |
| --- | --- |
| Only the control group renews | Two dead servers of 60 would stop every client |
| Any one peer renews | A rack that is cut off as a whole would accept the key for ever |
| A lease of 15 s | It ended the service of a lone server during outages that two existing tests, of 18 and 30 s, require it to bridge |
| Refuse only new connections | A mount that is to be shut out already has its connections |

**Why it was undone.** An independent tester (a model) stopped three of five servers. The partitions that kept their majority refused all clients, and their leaders counted that as the clients' silence.
After 65 s, 4 of 20 locks of a healthy mount passed to another, and its writes failed. After the orphan grace period, 16 of 40 open, unlinked files were freed. That is worse than the bug.
The lease also refused the read of `ChunkRepairTest.RestartedReplicaKeepsTheFilesThatItsStateDoesNotListYet`.

**To try.** A server without the lease must also resign from every group, and not campaign, so that a new term restarts each timer. Servers that are half of an outdated map must not renew each other.

**Test.** `KnownIssueServerTest.IsolatedServerAcceptsARevokedKey`.
