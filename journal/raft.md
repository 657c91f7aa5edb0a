# Raft: our own core, with liveness per pair of shards

## Problem

A server hosts many groups, and most are idle at any moment. They must share one log and one sync,
run unchanged in a deterministic simulator, and replace a failed leader well within 500 ms without
holding elections on a machine that is merely busy.

## Why the core is ours

The packaged C++ libraries were judged from the project's design notes; none was built or measured.

| Option | Obstacle |
| --- | --- |
| NuRaft | Runs its own threads, so a seed cannot replay |
| braft | Needs brpc and its runtime |
| ScyllaDB's Raft | Needs Seastar |
| Canonical's Raft | Has no ReadIndex |
| Our own, without I/O | We must get it right: see the tests below |

## Liveness

Only the last option was built. The costs are counts, for G idle groups per pair of shards.

| Option | Idle messages per interval | Idle work | Weakness |
| --- | --- | --- | --- |
| A heartbeat per group | 2G | G timers | Grows with the number of groups |
| Merged heartbeats that list the groups | 2 | G list elements | The work still grows |
| Liveness per pair, and an epoch that any step-down increments | 2 | None | One step-down wakes all G groups |
| Liveness per pair, and the pre-vote as the notice of a step-down | 2 | None | A leader may not remove itself |

A live shard does not prove a live leadership: the leader may have restarted or stepped down. A
random incarnation in each batch covers the restart. For the step-down, the first sketch had
acknowledged resignation messages. They are unnecessary: a former leader campaigns until it finds a
successor, so its pre-vote is already a retransmitted notice. If it does find one, that successor is
responsible for the followers. This needs the former leader to be a voter, hence the weakness above.

Timeouts count ticks of the observer's loop, not elapsed time. A loop that was stopped for two
seconds counts one tick and then reads its input. A test stops all servers together 20 times, and
the term does not change.

A slow election is not abandoned. The pre-vote for the next term runs while votes for this term are
still counted, and a voter's pre-vote queues behind its vote. Retries can therefore start after one
tick without assuming anything about the round trip or the disk.

Time until a new leader has applied its first entry, in the simulator's virtual time: 3 servers,
default options, one-way latency of 0.05 to 0.2 ms, 300 seeds per row, half of them under load. No
run needed a second term.

| Fault of the leader | Median | Maximum |
| --- | --- | --- |
| Kill | 3 ms | 23 ms |
| Power loss | 216 ms | 227 ms |
| Pause | 216 ms | 228 ms |
| Cut off in both directions | 218 ms | 276 ms |
| Cannot send | 218 ms | 277 ms |
| Cannot receive | 241 ms | 276 ms |

## Durability

A sync can complete after its entries were overwritten by a newer leader. Tracking a durable index
would need a correction at every truncation. Instead the core holds each vote and acknowledgement,
complete with its term, until its write is durable, and the leader acknowledges to itself in the same
way. A late notification then releases a message of an old term, which Raft already ignores.

## What failed

- With syncs of 500 ms no election ever finished. Only the candidate's timer waited for its own
  sync, so each voter timed out and campaigned before its vote had left. Every node's timer now
  waits for its vote.
- A leader repeated probes only to members that lacked entries. If the probe to a restarted member
  of an idle group was lost, the group was reported as degraded until the next write. The fault test
  missed it because it compared replicas and not the leader's view of them; it now does both.
- A member counted as in sync once it had the log, so a restarted server could be handed its groups
  while it was still replaying them. The hint was one failed transfer and six peer timeouts when a
  server returned under load; that cause was inferred from counters, not profiled. Members now report
  their applied index, and groups that replay together share one budget per loop iteration. One
  repeat of the run had no failed transfer and no extra timeout, but its slowest operation took
  804 ms against 451 ms before. The machine was overloaded twofold, and that stall is unexplained.
- Random schedules are weaker than expected. Of ten deliberate breaks of Raft's rules, 60 seeds
  caught five. They missed a commit by counting an old term's replicas, a double vote, a vote before
  its sync, a leader that counts itself before its sync, and a membership change before the first
  commit of a term. Each of these has a scripted test that fails without the rule.
