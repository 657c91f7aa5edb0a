# A cut-off server accepted a revoked key

**Found by** a developer (a model), by reading. A reviewer (a model) refuted the proof that it had no fix.

**Symptom.** `key revoke` exits with 0 while a server is down or cut off. That server goes on serving the key its sealed trees, chunks, map and status, without a bound.

**Cause.** A server accepted a key until it learned of the revocation. The proof assumed that a lone server must serve every key, but a recovery needs only an admin's.

**Fix.** A server answers clients only under a trust lease of 40 s, which it lacks at its start. It renews the lease by fetching the map from the control group's leader, or else from half of the servers.
If a server does not confirm a revocation, `key revoke` requires more than half of the servers to have stored it, and then waits for that server's lease to end.

| Option | Finding |
| --- | --- |
| Only the control group renews | Two dead servers of 60 would stop every client |
| Any one peer renews | A rack that is cut off as a whole would accept the key for ever |
| A lease of 15 s | Built first. It ended the service of a lone server during outages that two existing tests, of 18 and 30 s, require it to bridge |
| Refuse only new connections | A mount that is to be shut out already has its connections |

**Cost.** Without the control group and half of the servers, a replica stops serving sealed trees and chunks after 40 s, and so does a partition that still has its majority. `status` then needs an admin key.
`key revoke` takes 41 s while a server is down, and fails while half of them are. Each server sends the control group one request per 3 s.

**What remains.** A cut-off server accepts a revoked server key, and a revoked admin key for `status` and `force-recovery` ([proof](../recovery-limits.md#revocations-that-a-server-has-not-seen)).
By reading, servers that are half of their own map also renew each other if the cluster has grown while they were cut off, so that they are under half of the new one.

**Tests.** `TrustLeaseTest`, `KeyRevocationTest.IsolatedServerRefusesAKeyWhoseRevocationItMissed` and `RevocationFailsUnlessMoreThanHalfOfTheServersConfirmIt`.
