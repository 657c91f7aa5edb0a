# Lease relays

## Problem

Every active client renewed its lease with the root's leader 3 to 4 times a second. With 4,000 clients that
[congested its server](root-congestion.md), and the clients' reactions kept it congested. Releases up to 0.3.0 have the result.
[Relays that cache](relay-cache.md) have replaced it.

## Options

Only the last was built. The rates of the others are computed for 60 servers and 4,000 clients.

| Option | Requests per second at the leader | Why not |
| --- | --- | --- |
| A longer lease | 3,800 at 1.2 s | A frozen client delays a change for as long |
| Each server batches renewals for 20 ms | 3,000 | Clients still send 26,000 renewals a second, and a lapsed lease waits for a batch |
| A certificate for all sessions, up to a recall position | 1,200 | A client that died long ago delays a writer, and any recall moves the position for all |
| A certificate that lists the active sessions without a pending recall | 1,200 | Chosen |

The list needed no new rule for recalls. Issuing a certificate raises the deadline of each listed session, as a renewal does. Session
numbers are consecutive and never reused, so the list is run lengths. A bitmap would have needed reusable slots, and a rule for their
reuse. The leader's CPU time still grows with the clients: it visits each session every 25 ms, and does one hash lookup per reported
client. Its messages do not.

The price: a dead client can delay a change that starts up to 0.8 s after its last request, instead of 0.4 s. The delay itself is still at
most 400 ms. A client also keeps a hot lease for 4 s after its last use, with about 6 extensions a second. Without that, the directory that
1% of operations read would lapse before nearly every read.

A relay subtracts no second drift margin. If its clock shows a time e since its request, at most e / 0.9 has passed at the leader, and 90%
of the leader's remaining time is the certificate's duration minus e.

## Results

`bench mix --paths --shared-directory NAME --ancestor-rate 25 --clients 1000 --rate 15000` in four processes, against 12 servers of one
event loop. One run each on a loaded machine, so only the counts mean much.

| Per second | Before | With relays |
| --- | --- | --- |
| Requests at the root's server | 24,500 | 6,700 |
| Renewals among them; requests of relays | 12,100; 0 | 110; 240 |
| Requests at the other servers | 3,000 to 8,200 | 3,900 to 6,800 |

On 60 virtual machines with 4,000 clients, one run each. "With relays" is e61410f, before the changes of the next section.

| | Before | With relays |
| --- | --- | --- |
| By path, operations/s | 393,000, with a stall of all clients every 9 s | 586,000 |
| The same while the root gains 100 entries a second | | 588,000 |
| By handle | 459,000 | 502,000 |
| Renewal requests per second | 26,000 | 1,100 to 6,400 |
| The root's leader is killed at 300,000/s | All clients stall for 2.8 s | 260,000/s for half a second |

Other changes to the servers also lie between those columns, as the row by handle shows.

`bench recall --clients 4000 --rate 40000 --threads 12`, 3 servers of 4 event loops, one run each on a loaded machine:

| | Load average | Median change | Longest |
| --- | --- | --- | --- |
| Before | 70 to 90 | 201 ms | 343 ms |
| Notifications and acknowledgements in batches | 85 | 130 ms | 152 ms |
| Misses wait for the change | 54 | 93 ms | 132 ms |
| With all later changes, including those of the request path | 45 | 59 ms | 69 ms |
| That, and a polling mount that is stopped for 550 ms at a time | 53 | 348 ms | 393 ms |

## Misses are the other storm

Whenever an ancestor is not granted, every call of every client goes to its leader. That happened in four ways.

| Cause | Found by | Now |
| --- | --- | --- |
| A recall, until its change is applied | Reasoning | Queries wait for the change. A wait without a timeout would let one frozen holder stall all readers for 400 ms |
| A transfer closed all sessions first. The acknowledgements then competed with the misses | On 60 servers a planned change stalled all clients for 0.9 s, longer than a kill. We attribute it to this | The leader transfers at once, and its successor collects the acknowledgements |
| A change that waited for the leases of earlier terms prevented grants. Before the first session, it prevented all of them | The test of that transfer: 7,076 queries from 200 clients | It waits before it marks its items: 475 queries |
| Concurrent calls of one client | Reasoning | They share a query: 1 instead of 20 in the test |

With 4,000 clients at 32,000 operations/s on the 12 local servers, the longest stall was 459 ms after a kill of the root's leader, and
546 ms after a pause. After a drain it was 942 ms without the handover, and 219 ms with it and the third row's change, at load averages
of 49 and 38. A run between those two changes, at a load average of 98, gave 847 ms.

## Reactions that multiplied a delay

None of these was measured by itself on real servers. The unit tests count the messages.

| Reaction | Now |
| --- | --- |
| 20 pings a second to a silent server | At 50 and 150 ms, then every 400 ms |
| All clients connect to both followers of a failed leader | For a hot partition they use their relay |
| Each waiting call retries at each replica about 50 times a second, so the load grows with the backlog | One retry per 10 ms and group. The same for forwarding |
| Each failed round fetches the map from another server, on a new connection | Only without any response, or after 0.5 to 1 s |
| A forwarding server forgets a correct leader when a request's deadline expires | It keeps it |
| The first call to a server waits for a handshake | It goes through a connected server, and one in eight connects |

The last row comes from the 60 servers, where single operations took 1 to 2 s at the start of each run. All clients first read the
shared directory then, so we suspect 4,000 handshakes at its server. Connecting only above one call a second, as for hot partitions,
would forward every call of a client that spreads its calls over all servers.

A client without a connection to the leader depends on its relay. If that loses power, a call waits for the 200 ms of failure detection,
less what its lease had left. Switching relays sooner would turn a slow client host into a source of handshakes.

## What the tests catch

| Defect | Caught by |
| --- | --- |
| Five weakened rules of certificates, and one of the handover | `specs/lease.pml` |
| `certificate-passes-recall` | At first 2 of 400 simulator seeds: a simulated partition delays a notification and does not lose it. With a fault that also resets the connection, 8 of 145. The black-box checker [`hot-path`](checking-caches.md#hot-partitions-on-real-servers) detects it on real servers |

## Not built

- Relays cache no items. The first read of each file of a shared directory, and each read of an item that keeps changing, still
  reach the leader.

## Open: a limit that was raised

`ClientsLeaveAFailedRelay` first allowed a stall of 50 ms, and 9e68e45 raised that to 120 ms. A reviewer restored the limit and measured
100 ms: a silent relay is detected after 200 ms, and the lease covers 100 of them. The reviewer did not accept the change, because
nothing shows that the first limit was wrong. The test also stopped timing the writer's own failover. Asking a second server after
50 ms without an answer should meet the first limit, and is untried.
