# ReadIndex against leader leases

## Problem

Every read took a round trip to a majority. That was 20% of the server CPU at low load and half of a read's latency on a real
network. Client leases also need two times that Raft does not have: when a majority last confirmed the leader, and when the leases
of earlier leaders end.

## Design

The Raft core still has no clock. `LeadershipLease` records when each round was sent, and stamps messages on their way out.

| Question | Options | Choice |
| --- | --- | --- |
| What protects a lease? | Voters refuse to vote while it lasts; or they vote and report its remainder | The report. A closed connection starts an election at once, and the election overlaps the wait |
| May a new leader read at once? | Yes for client leases, since holders were recalled before any entry was proposed | No. It commits inherited entries that the old leader, still under its lease, has not applied, so a later read there would go back in time |
| One duration or two? | With one of 400 ms, every failover would stop reads for 444 ms | The read lease lasts 100 ms. Its wait of 111 ms is shorter than the detection of a pause |
| How is it renewed? | Periodic heartbeats; or on demand | Appends carry the round, and a read in the second half of a lease starts one. An idle partition sends nothing |
| What does a transfer cost? | The successor waits; it inherits the grants; or the leader ends its leases first | The last. The leader serves with ReadIndex meanwhile, and the successor waits for nothing |

Appends count as contact, not only heartbeats. Otherwise two quick membership changes could leave a majority of voters none of which
saw the round. The first drift margin was 1/10. The simulator's clocks run at 0.95 and 1.05, a ratio of 1.105, so it is 1/9.

## Measurements

`bench --no-cache`, against `configure --leases off` on the same cluster.

With a proxy that delays each frame by 1 ms: 3 servers, 8 clients, two runs of 4 s on a heavily loaded machine.

| Workload | Reads | Operations/s | p50, ms | Server µs per operation |
| --- | --- | --- | --- | --- |
| `mix` | ReadIndex | 955; 858 | 7.4; 7.9 | 488; 486 |
| `mix` | Lease | 1,456; 1,490 | 3.8; 3.8 | 306; 316 |
| `publish` | ReadIndex | 577; 526 | 12.1; 13.4 | 1,273; 1,382 |
| `publish` | Lease | 683; 590 | 10.2; 11.9 | 1,092; 1,200 |

On loopback, one run each of 2 to 5 s on a quiet machine of 32 cores, with 50,000 files:

| Load | ReadIndex | Lease |
| --- | --- | --- |
| `mix`, 12 servers of 4 shards, 60,000/s | 120 µs per operation, p50 2.4 ms | 100 µs, 1.6 ms |
| `mix`, 3 servers of 1 shard, 256 clients | 46,800/s, 76 µs | 66,500/s, 51 µs |
| `mix`, the same servers, 1 client | 1,970/s, p50 0.35 ms | 2,590/s, 0.17 ms |
| `publish`, the same servers, 64 clients | 16,800/s, 218 µs | 19,000/s, 196 µs |

The price is paid at a kill. The slowest operation of `mix` at 8,000/s took 469 ms after a kill and 471 ms after a pause, of which
444 ms are the wait for client leases. A drain took 51 ms, against 19 ms without a fault, on a loaded machine. Leases are the default.

## Checks

`LeadershipLeaseTest` covers a pause, a pause that only the wall clock shows, restarted voters and transfers. The random fault tests
check at each election that the winner knows of every lease that an earlier leader could have granted. The simulator has pauses,
clock jumps and drift, and catches the planted `read-lease-never-expires` in 7 of the first 100 seeds. Without client caches it caught
`no-lease-wait` in none of 100: a client must write at the new leader and read at the old one within 100 ms.
