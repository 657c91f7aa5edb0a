# What grows with the cluster

All cluster figures are single runs on 60 virtual machines with 4,000 clients. docs/performance.md has the setup and the latest runs.

## Changes

| Problem | Change | Gain by itself |
| --- | --- | --- |
| Every map version went whole to every client, and a repair makes one or two versions a second | A response has the groups that differ from the sender's map | The response is over 20 times smaller at 60 servers (`MapPublisherTest`). Its effect on latency was not measured alone |
| Shards were polled one by one under one deadline | Two round trips per server, without counters for the control group | Not measured |
| One `status` poll can miss both leaders of a handover, and then advised a forced recovery | It asks again for 2 s, and gives that advice only if no majority answers | With 12 servers cut off, 3 of 4 samples said `degraded`. The fourth said `unavailable` during the stall below |
| All clients stalled for 0.9 s some seconds after a repair began, probably when the root's leadership went to the new replica | From 10 servers on, the root prefers whichever server leads it | Not measured alone |
| `fsck` summed facts in 2^18 buckets. On a large changing tree all are suspect, and each 4 million records then cost two scans | Sums per object, which spill to disk | One more scan per 4 million changed objects |

A version does not identify a map, because a rolled-back control group can issue it twice, and a difference applied to the wrong map would
never heal. The request therefore has a checksum. For pinning the root we first wanted the number of lease sessions. That would pin
every partition of a small cluster with many clients, and leadership would never return to a restarted server.

## 1,000 simulated servers

`LargeClusterTest` has one partition per server. An idle server sends 4,939, 4,895 and 4,691 bytes a second among 20, 100 and 1,000
servers. Replacing a lost server takes 3 s at 100 and 23 s at 1,000, where the control group polls every 10 s. At each start, a server
checks for a directory of every chunk group that it does not host. That is servers times groups, and it led a profile of the start.

## Runs before the latest

| Commit | Run | Result |
| --- | --- | --- |
| e61410f | By handle, 4 in flight, one server down | 943,000/s at 86 µs |
| e61410f | By path at 300,000/s; the root's first server is killed, replaced and returns | Longest stall 1.3 s |
| a68d2d2 | By handle at 300,000/s, all servers up | p50 6.2 ms, p99 30 ms, 117 µs |
| a68d2d2 | The same with `commit_interval_microseconds = 0` | p50 5.4 ms, p99 29 ms, 123 µs. The default stays |
| a68d2d2 | By path at 285,000/s; the root's leader is drained | Longest stall 320 ms |
| a68d2d2 | Loading 200 million files | 1.4 million a second at first. The slowest of 20 hosts took 6 minutes |
| a68d2d2 | A server of that tree is declared lost | Its moves ended within 6 s |

We suspected TCP's 200 ms retransmission timeout in the tail. The median server retransmits one segment a second, so that was wrong.
The median machine loses 0.1 to 0.2 cores to its host, and the worst over one.

## Open

- **Repair of a failure domain.** With 12 servers lost, the first map started 106 moves, and throughput fell to almost zero twice, for 5 and 2 s.
  No server logged a warning, and the cause is unknown. Moves are limited per server only. A limit for the cluster is untried.
- **Clients that fall behind.** In most open-loop runs, the clients of a few hosts get less than their rate from the first second on. We
  did not find out whether their machines or their servers are slow. Leaders are balanced by request rate, which does not see a slow server.
- **`fsck` has one thread.** It had not finished 220 million objects after 6.5 minutes, nearly all of them CPU time, in 730 MiB.
- **No history was checked on 60 servers.** The benchmark checks each answer. The black-box test did not start in two attempts: it
  lacked its binary in one, and in the other we killed a server while it waited for a healthy cluster.
- **Not run:** 3, 15 and 180 servers; 2 billion files; faults near peak load; a second failure during a repair.

## Questions for 800 mounts

One machine cannot run 800 mount daemons at their real load, and has no network delay or power loss. Twelve servers and twenty hosts are a fifth of the target.

- Why was the open-loop p99 of 400 mounts 1.1 s for `mix` and 3.9 s for `publish`, and at which load does it pass 100 ms?
- How long do a kill, a power loss, a slow server and the loss of a failure domain stall calls at 70% of the peak, and do recorded histories keep the promises?

## Question before 2 billion files

Each of 60 servers would hold replicas of 100 million files. How long does that load take on these virtual machines, and does it fit their disks and memory? Three servers answer that.

At `9ec26998` they loaded 112.5 million objects in 21 minutes, into a store of 5.3 GiB and 7.0 GiB of memory each. `fsck` took 23 s.
After a kill of all three, they were healthy 2.6 s after their start.

## Questions for the full size

- Do 60 servers hold 2 billion files evenly, and does `fsck` finish within 15 minutes? Three servers show neither the balance nor the work of its one client.
- The start from idle collapsed, and all hosts stalled without a fault, only with 4,000 mounts. Is that gone? So did the repair of a failure domain only with 60 servers.
- What stops 10,000 mounts?
