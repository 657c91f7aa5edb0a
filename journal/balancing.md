# Placement, repair and balancing

## Problem

Servers join, die and return for years. Placement must keep failure domains distinct, keep each
server's peers few so that replication batches stay full, spread a dead server's repair over many
peers, and stay still when nothing changes. The leader that decides can die at any point.

## Who decides

| Option | Verdict |
| --- | --- |
| The planner runs inside `apply`, on logged observations | Not built. Every change to the planner would be a change to the replicated state machine, and would need a feature version |
| The leader proposes whole maps | Not built. A map is 587 KB at 1,000 servers, and repair changes it every round |
| The leader proposes the difference, conditional on the map's version | Chosen |

Administrators' requests join the leader's round and are judged on a poll that began after they
arrived. There is one writer, so two drains cannot both pass the majority check.

## Bounding peers

| Option | Verdict |
| --- | --- |
| Recompute the initial placement for the new server set | Not built. One join shifts almost every range |
| Greedy placement with a limit on each server's peers | Not built. A pair stops being peers only when its last shared group moves, so every server would reach the limit and a new server could attach to nobody |
| A ring whose order follows from the ids | Not built. A replacement does not land where the dead server was, so domains stop alternating |
| A ring stored in the map; a group spans at most 6 steps | Chosen |

A joining server is inserted far from its own domain and among the most replicas. That stretches
some groups, which then move a replica inward, usually to the new server. Balancing never
lengthens an arc beyond the bound, and each step lowers the sum of squared loads, so it ends.

Measured on the model in `tests/unit/control`, with 8 partitions and 8 chunk groups per server, all
empty, 3 replicas, and moves that take one round. The mean is 48 replicas per server.

| Event | Rounds | Moves | Replicas per server | Most peers |
| --- | --- | --- | --- | --- |
| 60 servers lose one, which had 48 replicas | 3 | 48 | 48 to 52 | 11 |
| 60 to 61 servers | 15 | 28 | 44 to 53 | 12 |
| 60 to 120 servers in 3 domains | 11 | 801 | 44 to 51 | 8 |
| 3 to 9 servers | 1 | 0 | 44 to 51 | 6 |
| 120 random replacements among 60 servers, no domains | 30 each | 117 each | 46 to 52 | 12 |
| The same in 3 domains | 31 each | 162 each | 45 to 54 | 9 |
| The same in 6 domains | 29 each | 131 each | 46 to 52 | 11 |

A replacement needs 48 moves at least. The ring costs 2.4 to 3.4 times that, because the new server
is rarely next to the dead one and load spreads from neighbor to neighbor. Inserting a server at the
position of an unreachable one is the obvious next step, and is untried.

Growing from 3 to 9 servers moves nothing, which was a surprise: the new groups fill the new
servers, and small groups weigh the same. The old data leaves the old servers only once it is large
against the base weight. Request load moves leaders, never replicas.

Planning a steady cluster and comparing the maps takes 0.8 ms of CPU at 60 servers and 24 ms at
1,000. It runs on a shard's event loop, so the poll interval grows by 10 ms per server.

## Hysteresis

A transfer needs one of the two servers outside a band around the mean, and a difference of 1.5
times the group's weight. With a factor of 1, a group whose weight is near the difference would move
back as soon as it shrank slightly. In the model, once settled, 10% noise on sizes moves no replica
and 50% noise on request rates moves no leader.

## The end of a drain

A drain could last until `undrain`, or end at the next start. With the first, a script that omits
`undrain` is refused at the second server. With the second, a script that has it loses nothing. The
map therefore stores the server's random start id with the drain. The cost is that a server which
restarts during maintenance leads again before the administrator asked for it.

## When a server is lost

60 s is shorter than many reboots. Repair is throttled and stops when the server returns, so a false
alarm costs only the moves made meanwhile, while a long timeout leaves every group of that server
one failure from an outage. A drain announces a return and multiplies the timeout by ten.
