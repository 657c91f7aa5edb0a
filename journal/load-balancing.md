# Balancing within seconds

## Problem

A project is one partition. In a profile of 60 servers, the median project took 6.4 to 7.2 s alone on its server, and 9.7 to 10.6 s as one of three. Nothing reacted: a busy loop's delay stays far below the threshold of
[slow servers](slow-servers.md), the planner averages over 30 s, and directories spilled above 20,000 requests/s, while those loops saturated near 5,300.

## Round-robin placement was random

Every losing `mkdir -p` advanced the index. Random placement puts 80 projects on 44 of 60 servers, and two runs had 45 and 52. The leader now remembers its choice per name for up to 10 s.
Twelve projects then used 12 of 12 servers in five trials, instead of 10 or 11.

## The signal

| Candidate | Verdict |
| --- | --- |
| Requests per second | Their cost differs threefold between machines and workloads. They only divide a loop's time among its groups |
| The loop's busy share | Used. Alone it misses a crowded machine: at the peak, servers were 17% idle while the loops of projects were far from saturated |
| The machine's busy share, with stolen time | Used. A group adds its cost divided by the processors. Servers on one machine report the same value, so they move nothing for it |
| Timing a fixed computation, for the speed | Not built. A short one rarely meets a preemption, and a long one delays requests. So a slower model of processor counts only through its busy share |
| CPU time over busy time, for the speed | Used. It costs nothing, and shows stolen time and competing threads |

## Moving leaderships

[Replication](../docs/replication.md#balancing) has the rules. A group's cost includes its loop's work as a follower, so a prediction for the target errs on the high side.

The design had the planner adopt the new leader as the preferred one. That needs a round of the control group per move, and the planner's own balancing, by request rates, would undo a move off a slow machine.
Instead the new leader keeps the group while its return would overload the preferred leader. That needs no state, and leaderships go home when the load ends.

`LoadBalancingTest` runs real Raft groups in virtual time, with modelled costs that vary by 30%.

| Case | Transfers |
| --- | --- |
| Equal machines, from 28% to saturation, for 3 minutes | 0 |
| One group that saturates any loop | 0 |
| Two groups of 45% on one loop | 1 within 4 s, and no other in 3 minutes |
| One group on a machine of half the speed | The same |
| Two overloaded loops, and room for one group on the third | 1 |

### What real processes showed

| Observation | Cause | Change |
| --- | --- | --- |
| On a loaded machine, the only group of `OverloadTest` left its saturated loop for an equal one | A saturated thread is preempted often and an idle one hardly ever, so the voter seemed faster | A higher speed counts only if the voter's machine is also less busy |
| With one of three servers confined to one processor, its 8 partitions left within 16 s, but there were 8 further transfers, and one partition left twice | Groups of under 5 points always returned, and several returned at once | Every group with 100 requests/s is checked, and a return to a loaded leader needs a reservation. The next run of 25 s had 2 further transfers, and moved no partition twice for load |

## New directories

Before it spreads a directory, the leader asks the next eight partitions for their utilization, unless it has samples of the next two from the last 2 s. That costs such a `mkdir` one round trip, and at most 25 ms.
Polling in the background was rejected, because idle partitions send nothing. The design also added 25 points for each recent placement. The round-robin order already avoids those partitions, so that was left out.

Spreading the directories *of* a project (`directory_spread_depth = 3`) lost 31% of the rate in an emulation, with three times the CPU and ten times the syncs, because renames became transactions.
A deeper directory therefore spills for load only after 256 renames have shown that the partition's renames stay in their directories.

## Not measured

The gain on many machines. The design estimated that one run's publish phase falls from 23 s to about 15 s.
