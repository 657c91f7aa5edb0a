# Relays that cache

## Problem

On 60 servers with 4,000 mounts of 7d169ffa, two loads collapsed. Each figure is one run.

| Load | Files/s | Without the collapse |
| --- | --- | --- |
| Four writers per mount, and one `mkdir` in the job's top directory | 3,000 | 68,900 |
| One output directory for all | 45 | About 1,200, computed from 7 requests of 120 µs per file |

400 mounts on one machine reproduced both, with the CPU time of one partition's servers multiplied. Counters then showed two feedback loops, each sufficient alone.

1. After 360 ms in the leader's queue, a lease had ended on arrival. Every call then queried items that its mount still held.
2. The saturated loop counted as slow, and gave the partition away 5 to 7 times in 18 s. Each transfer discarded all grants.

Pings outnumbered queries 2 to 1, and files that stayed open for longer started pollers. [Batch renewals](lease-relay.md) had bounded only the renewals.
Each recall and each failover still cost the leader requests per mount.

## Options

The measured rows are single runs of a prototype on that machine. Rates varied by up to a factor of 2.

| Option | `mkdir` load, files/s | Shared directory, files/s; queries per file | Outcome |
| --- | --- | --- | --- |
| None | 16 to 36 | 19 to 38; 17 to 31 | |
| Calls wait for one renewal instead of querying | 66 | 21; 24 | Kept |
| A hot partition stays on its slow loop | 231 | 24; 17 | Kept |
| Both | 707, after 4 s | 41; 10.6 | |
| A valid lease replaces pings | 22 | 42; 16 | Not needed: a mount no longer waits at a hot leader |
| Pollers pause for 30 times their latency | | 29; 22 | Not built |
| Recalled attributes serve permission checks for 20 s | 646, but 5 after a kill | | Not needed: the relay answers the refill |
| Clients keep the hot flag for 10 s | No gain | | The leader keeps it instead |
| Calls share a query for 8 s instead of 1 s | No gain | | Dropped |
| All of these | 764 | 43 to 49; 3.1 to 3.6 | On 60 servers 68,900 and 635. A failover still cost each mount two queries at one leader |
| Longer leases | | | They only move the threshold, and lengthen every failover |
| Relays that cache | | | Chosen. [docs/leases.md](../docs/leases.md#hot-partitions) describes them |

## Decisions

- **The relay caches replies, not items.** With the client's cache it would have had to repeat the permission checks, squash root per caller, know projects and encode replies. With the whole request as the key, the leader has made every check. Each distinct credential costs a miss.
- **The relay decides whether a reply is covered.** A flag from the leader was planned. The needed items follow from the query and the reply, so a pure function does it.
- **Replies have no index by item.** A hit checks that each of its grants has been installed without a break, which costs as much as granting them.
- **Only a release ends a relay's grant.** If its acknowledgement did, one frozen mount would delay every later recall of that relay.
- **No relay acknowledges the end of a session.** It can then keep its clients' caches through a transfer. The price is that the successor delays changes for a lease. That made the lease handover useless.
- **The window's minimum is 128 divided by the servers,** and not 2. Three relays with 2 requests each could not keep a leader busy.
- **Queries and mutations take turns.** With queries first, lookups of distinct names could starve the mutations. With age alone, a refill would wait behind seconds of mutations.

## Checks

`CongestionTest` runs both loads with 200 simulated clients on 6 servers. In the second of a `mkdir` in the common ancestor, the leader gets at most 30 requests per server, of which 20 are renewals.
With 3,400 writers in one directory, it gets the two mutations of each file and at most one other request, and stays the leader. No run on many machines had been made when this was written, so the cost of the additional hop is unknown.

The simulator's library workload catches `relay-releases-before-clients` and `grants-survive-relay-change` within 40 seeds. Its few clients rarely share a relay, and it caught none of four other planted bugs in seven minutes each. `RelayAccessTest` catches those, and `relay-ignores-credentials`.

## Renewals at a low rate

At 0.5 files/s per mount, 7d169ffa sent 12 renewals per file, because it kept each hot lease alive for 4 s. At 2.5 files/s, a create first waited for 2.5 renewals and 1.4 queries in a row.
A relay resumes a lapsed lease without the leader, so the keep-alive is gone. The first lapsed lease of a walk now renews all that were used with it.

`LeaseResumptionTest` counted a library client's requests beside the three mutations, on a path through two hot partitions and one other:

| Files/s | 20 | 10 | 5 | 3.3 | 2.5 | 1 | 0.5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Renewals per file | 0.3 | 0.5 | 1.0 | 1.95 | 2 | 2 | 2 |

The two ran in parallel. [Mutations now carry the renewals](three-requests.md#nothing-else-in-series), which leaves none down to 5 files/s, and one below.

## What failed

- A cached reply first repeated its time. A client takes each response's time as recent, so its estimate of the servers' clock fell behind by the reply's age.
- A client first left a relay that was cut off from the leader after a held renewal, 0.5 to 1 s of retries and two answers from other servers. The simulator's limit of 1.4 s for a stall caught that. The renewal now starts the same timer, and one answer suffices.
- A relay renews for 5 s after its last use. A drained server that stopped within that time delayed a change by 369 ms, so it now renews for only 400 ms.
- The simulated network's processor limit never delays a server's frames, so it cannot overload a leader through relays. The test limits its link instead.
