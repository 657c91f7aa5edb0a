# Stalls under load, and a server's return

## Problem

Stalls had been measured only at low load. `scripts/bench_stalls.sh` offers 1,024 clients 70% of the peak of two servers, injects a
fault into the third, and brings it back 3 s later. The targets are 500 ms, and 50 ms for a drain. A new leader waits 444 ms for the
leases of the old one, which is the floor for the first three faults.

The slowest operation in ms, counted from its scheduled start, during the fault and after the return. Each column is one run on an
idle 32-core machine. The first used one cluster for all faults, which was already saturated before its drain.

| Fault | Before, 97,000/s | After, 114,000/s | After, 131,000/s |
| --- | --- | --- | --- |
| Kill | 473; 154 | 523; 330 | 846; 271 |
| Pause | 826; 630 | 571; 59 | 1,210; 2,887 |
| Cut-off | 842; 396 | 574; 97 | 712; 510 |
| Drain | 478; 858 | 44; 98 | 66; 100 |

**The targets are not met at this load.** In the later runs, the operations that finished within 500 ms of the fault took at most 480
to 487 ms, and the maxima came afterwards, while clients worked off their backlog. The likely cause is imbalance: 21 projects fall
on 8 event loops, and the peak is measured in a closed loop, in which the clients of the busiest loop just run slower. 70% of it,
divided equally, can saturate that loop, as the steadily growing backlog of the last pause suggests. This was not profiled. Placing
leaders by load is the untried remedy. At 40,000 to 50,000/s on a loaded machine, a kill or pause gave 483 to 487 ms.

## Causes

A temporary trace of each call's attempts showed these.

| Symptom | Cause | Change |
| --- | --- | --- |
| 830 ms after a pause or a cut-off | Clients whose handshake had been slow, when all connected at once, kept the fourfold silence timeout for 10 s | That backoff ends with the handshake. After a silence of an established connection, a second fault within 10 s still takes 800 ms |
| 130 ms in a drain, on a loaded machine | The guess was a slow election. But all groups moved at one instant, and all their clients opened connections to both other servers | Groups move in 8 steps of 100 ms |
| By reading: slow commits while a member catches up | Each group's read of up to 1 MiB ran on the log's thread | Reads run one at a time on a reader of the store, and pin their segments |

The longer path of a read made `MoveTest` fail: under load, a new member chased the end of the log through reads without reaching it. A
read now fills the member's whole window, and the leader keeps up to 8 MiB of unsent entries in memory.

The changed timing also made a seed of `RandomFaultTest` find cells of a deleted replica. Deletion skipped its sync if the group looked
empty, which an unsynced erasure of an abandoned snapshot can make it.

## Retaining the log

The log's 256 MiB hold well under a minute of peak load, and compaction did not wait for a dead member.

| Option | Finding |
| --- | --- |
| A larger budget | Every restart reads the whole log, at about 1 s per 256 MiB |
| The leader waits for an unreachable member | A change of leader during the outage loses the entries |
| All replicas wait, for 5 minutes or up to 8 times the budget (chosen) | The log is large only during an outage. A server that restarts then needs up to 8 times the usual time and memory |

On a loaded machine at 50,000 operations/s, a server that had been down for 25 s caught up on 490,000 entries in 1.7 s, without a
snapshot, and no operation meanwhile took over 120 ms. In one run with an outage of 32 s, operations took up to 824 ms after the
return. That run had no trace, and other work on the machine may explain it.

## Successors

A later run at 115,000 operations/s again had backlogs that lasted for seconds: 941 ms after a kill, 159 ms in a drain, and 380 to 628 ms after the returns.
The placement explains some imbalance. Both partitions of a shard had the same followers in the same order, so one surviving loop led four partitions and
its counterpart two. At 70% of the mean capacity, the first then runs at 93%. A new cluster now gives the two partitions different first followers. The sets
of followers are the same as before, so they still share batches.
After a kill, each of the eight loops then led three partitions.

## The busiest loop

Two series of three runs followed that change. The first, at 110,000 to 152,000 operations/s, gave 508 to 853 ms for a kill and 55 to 317 ms for a drain.
The second is in [performance.md](../docs/performance.md#stalls). **The targets of 600 ms for a kill, 150 ms for a return and 100 ms for a drain are missed at 70% of the peak, and met at 50%.**

The second series sampled each thread's CPU time from 1.5 to 3.5 s after the fault:

| Load | Fault | Busiest of the 8 leading loops, % | Least busy, % | Slowest operation, ms |
| --- | --- | --- | --- | --- |
| 50% | Kill | 72; 85; 64 | 34; 35; 44 | 493; 487; 489 |
| 70% | Kill | 101; 100; 99 | 43; 61; 65 | 846; 667; 620 |
| 50% | Drain | 66; 69; 65 | 32; 48; 45 | 35; 50; 33 |
| 70% | Drain | 95; 85; 95 | 57; 66; 65 | 195; 78; 390 |

So elections and handovers are fast enough, and the rest is a queue at one loop. Equal numbers of partitions do not give equal loads. The load generator's own
threads were 77 to 98% busy at 70%, so it may cause a part of that queue. A return adds the catch-up and a second follower to the same loops.

| Remedy | Why it was not built |
| --- | --- |
| Warm the successor's cache before a handover | Handovers take at most 65 ms at 50% with this small tree. A tree that exceeds the cache was not measured |
| Lower the threshold at which a loop sends its clients through the others ([hot-directory.md](hot-directory.md)) | Three to five of the eight loops are over 80% busy, and each relayed request costs more in total |
| Move partitions between the loops of a server by load | A group's loop follows from its id, in clients too. This is the likely remedy, and needs a protocol change |
