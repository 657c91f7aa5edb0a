# A cut-off server accepted a revoked key

**Found by** a developer (a model), by reading. A reviewer (a model) refuted the proof that it has no fix.

**Symptom.** `key revoke` exited with 0 while a server was down or cut off. That server went on serving the key its sealed trees and chunks, without a bound.

**Cause.** A server accepted a key until it learned of the revocation. The [proof](../recovery-limits.md#revocations-that-a-server-has-not-seen) holds for the keys of admins and servers. No recovery needs a client's.

**First attempt.** In aebd9638 a server answered clients only under a trust lease of 40 s, which the control group's leader or half of the servers renewed.
An independent tester (a model) stopped three of five servers. The partitions that kept their majority refused all clients, and their leaders counted that as the clients' silence.
After 65 s, 4 of 20 locks of a healthy mount passed to another. Later, 16 of 40 open, unlinked files were freed. It was undone.

**Fix.** The lease is back, with two changes. Either would have prevented that loss.

- A majority of any one group renews it. The server of a leader with a quorum therefore has it. `key revoke` exits with 0 only if the silent servers are no majority of any group, so each such majority has a server that knows the revocation. It then waits until the last lease from before that has ended.
- A server without the lease still handles the requests that keep locks, open files and registrations alive. They return no names or file data.

| Option | Finding |
| --- | --- |
| Only the control group renews | Two dead servers of 60 would stop every client |
| Any one peer renews | A rack that is cut off as a whole would accept the key for ever |
| A server without the lease resigns from its groups | Partitions with a majority would stop whenever half of the servers do |
| Withhold only what needs no quorum | A server that has just reconnected forwards the key's changes under its own key, before it has the new map |
| A lease of 15 s | It ended the service of a lone server during outages that two existing tests, of 18 and 30 s, require it to bridge |
| Refuse only new connections | A mount that is to be shut out already has its connections |
| Refuse `status` too | With `client.toml`, it would report the survivor of an outage as down |

| Event | Behavior |
| --- | --- |
| An outage of every group's majority | After 40 s, reads of chunks and sealed trees wait like all other calls. They continue when a majority answers |
| A server restarts, or is paused for over 40 s | It refuses clients for one round trip, and they try another server |
| An earlier release | Its servers answer the renewal, which is a request for the map. They have no lease themselves |

**Cost.** Each server sends three small requests per 3 s, and asks every server ten times a second while it has no majority. `key revoke` takes 41 s beside a silent server.
A lone replica serves chunks and sealed trees for 40 s instead of without a bound, and not at all after a restart. `RestartedReplicaKeepsTheFilesThatItsStateDoesNotListYet` therefore reads with a server's key.

**Second find.** An independent tester (a model) removed a cut-off server and then revoked a key. The command did not wait, because the map no longer listed that server.
The map has no time of a removal, so each server now notes when its own map has lost a server, and reports the rest of that lease in its status. `key revoke` waits for the longest one, unless it revokes only keys of admins and servers.
A server that starts assumes that each removal has just happened. So in a cluster that has ever removed a server, a revocation within 40 s of a restart waits too. Delaying the removal itself would have kept every dead server in the map for 40 s.

**What remains.** The map and the status of a cut-off server, and the keys of admins and servers. That map is older than the revocation.
Lost servers that return after a forced recovery are a majority in their own map, and renew each other.

**Tests.** `TrustLeaseTest`, `MinorityTrustLeaseTest`, `LastReplicaRefusesClientsAfterItsTrustLease`, `MissedRevocationTest`, `CutOffServerThatWasJustRemovedRefusesTheKey`, `RevocationFailsIfTheSilentServersAreAMajorityOfAGroup` and `KnownIssueMissedRevocationTest`.
