# Followers that run each command, or apply its effects

## Problem

Every replica runs each command: it parses it, checks permissions and intents, and reads the records that it changes. The leader
could instead replicate the writes that result.

## Measurement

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

Only this part was built. Effects were not sent through Raft, so there are no figures for round trips of 0.1 and 2 ms, and the
bound leaves out these costs:

- The leader knows the effects only when it has run the command. To run it before the commit, it needs a second, speculative state
  that reads cannot see and that a lost term discards. To send them after the commit, it needs the bytes of both, and followers
  that wait for them.
- Twice the log bytes in `mix` halve the time for which the log covers an absent replica, and double the rate of flushes.
- A follower also keeps the intents, the lock leases and the history of listings in memory. It would have to derive them from the
  writes, or rebuild them during a failover.

## Decision

Followers keep running commands. The gain is at most 4% today, and 9% at 40 µs per operation. Replicas that compute their state
separately also let a digest reveal a leader's wrong result, where effects would copy it. At 20 µs per operation the trade is worth
another look.
