# Followers that run each command, or apply its effects

## Problem

Every replica runs each command: it parses it, checks permissions and intents, and reads the records that it changes. The leader
could instead replicate the writes that result.

## A replay

`tetherfs_replay_benchmark` replays a real server's log in three ways: running the commands, running them while recording their
writes as a leader would, and applying only those writes. All three end with the same digest. Medians of three runs at commit
f744729 on an otherwise idle 32-core AMD EPYC VM, per entry:

| | `mix`, 300,000 files | `publish` |
| --- | --- | --- |
| Run the command | 7.1 µs, 176 bytes | 5.3 µs, 892 bytes |
| Run it and record the writes | 7.4 µs | 5.8 µs |
| Apply the writes | 2.1 µs, 352 bytes | 1.7 µs, 1,007 bytes |
| Three replicas: commands; effects | 21.3 µs; 11.5 µs | 16.0 µs; 9.2 µs |

`mix` has 0.37 entries per operation, so effects would save at most 3.6 of 81 µs. `publish` has 1.2, and would save 8 of 245 µs.

## Through Raft

The leader knows the effects only when it has run the command. Logging them would need a second, speculative state, and would double
the log. `followers = "apply-effects"` instead sends them after the commit, on messages that leave anyway. The log keeps the commands,
so a follower that lacks the effects for two ticks runs the command, and a released server ignores them. Commands that also change
state in memory (intents, lock leases and undo records) are always run.

Server µs per operation with 256 clients, as medians and ranges of three alternating runs of 4 to 6 s. The first two rows are from an
idle machine at commit caf6bd5. The others are from a loaded one, where a proxy delayed all traffic, and their order favours commands,
because the load was falling.

| Workload, round trip | Run commands | Apply effects | Operations/s, commands; effects |
| --- | --- | --- | --- |
| `mix --no-cache`, 0.1 ms | 62.9 (62.0 to 63.1) | 61.5 (59.8 to 62.8) | 134,000; 119,000 |
| `publish`, 0.1 ms | 196.5 (196.2 to 197.9) | 203.8 (198.6 to 208.7) | 43,800; 37,300 |
| `mix --no-cache`, 2 ms | 90 (84 to 98) | 92 (89 to 95) | 33,500; 29,700 |
| `publish`, 2 ms | 298 (270 to 333) | 317 (284 to 370) | 14,300; 11,500 |

In a profile of `mix`, applying entries fell from 11.5 to 8.9 µs, near what the replay predicted. But the leader, whose loop limits
the rate, must record, encrypt and send 400 more bytes per entry to each follower, and inline content travels twice.

## Decision

Followers keep running commands by default: effects save 2% of the CPU in one workload, and cost CPU and throughput in the other.
Replicas that compute their state separately also let a digest reveal a leader's wrong result, where effects copy it. The simulator
uses each mode in half of its seeds.
