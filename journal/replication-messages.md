# Fewer messages between servers

## Problem

With many servers, batches are nearly empty, and the cost of an operation is its messages, syncs and wake-ups. An idle server of 4
shards used 0.15 to 0.47 cores.

| Unbatched, 3 replicas | Before | Limit | Now |
| --- | --- | --- | --- |
| Messages per read | 4 | 0 | 0, and 2 per partition every 50 ms |
| Messages per entry | 4 | 2 | 2, and 2 per partition and tick |
| Syncs per entry | 3 | 2 | 2, and 1 per partition and tick |
| Wake-ups per entry: one per message, two per sync | 10 | 6 | 6 |
| Idle batches per server and second, 8 peers | 1,550, and pings | 160 for a beacon every 50 ms | 181 |

The last row is measured; the others are counted. `mix` has 0.32 entries per operation.

## Liveness

| Option | Finding |
| --- | --- |
| A longer interval | The failure timeout is 200 ms, so at most a factor of 2 |
| Shard 0 speaks for the server | A stuck shard 0 deposes the leaders of all shards, and another stuck shard goes unnoticed |
| Any shard sends a beacon that names the shards that ticked | Chosen |

A beacon says nothing about the other connections between two servers. So it never establishes a link, it does not prolong one whose
messages are unanswered, and a shard with a failed link leaves itself out, which makes the other end test that link too. Without the
last rule, followers could wait for ever for a leader that had stepped down behind two dead connections.

A review found two bugs in the first version. A beacon that happened to arrive on a link counted as that link's answer, which hid a
dead connection in the other direction. And heartbeats were skipped while appends flowed, although a follower of release 0.1.0 reports
its applied index only in answer to one.

## Spare members

A commit needs one of two followers. The leader sends at once to the one that has acknowledged the most, and to the other once per
tick. That gives up the minimum of two latencies, so a late commit releases the held entries, and the faster follower takes over.
A timer for that would cost about 300 wake-ups per shard and second. The check instead runs whenever the shard flushes, so an otherwise
idle leader can take one tick to bypass a stalled follower. `raft::Options::max_deferred_entries = 0` sends everything at once.

Acknowledgements now carry the commit and applied indexes, which ends the heartbeat per tick of a busy group. In a new file system,
the groups of one shard have the same followers. Neither was measured by itself.

## Measurements

12 servers of 4 shards on a loaded machine that could not sustain the 60,000 operations/s offered, so trust the counts.

| Step | Idle cores per server | Idle switches/s | Peer batches per operation | Server µs per operation |
| --- | --- | --- | --- | --- |
| Leader leases | 0.185 | 2,170 | | |
| And beacons | 0.054 | 470 | 0.49 | 236 |
| And spare members | 0.054 | 470 | 0.31 | 206 |

With the new store and event loop as well: `bench --no-cache`, one run each of 2 to 5 s on a quiet machine of 32 cores, 50,000 files.

| Load | Everything at once | Spare members |
| --- | --- | --- |
| Idle, 12 servers of 4 shards | 0.030 cores per server | 0.026 |
| `mix` on those, 60,000/s | 119 µs per operation, p99 136 ms | 100 µs, p99 12 ms |
| `mix`, 3 servers of 1 shard, 256 clients | 77,100/s, 43 µs | 66,500/s, 51 µs |
| `mix` on those, 1 client | 2,630/s, 503 µs | 2,590/s, 297 µs |
| `publish` on those, 64 clients | 19,100/s, 205 µs | 19,000/s, 196 µs |

The two idle figures run the same code, so they show the noise. At saturation spare members gain nothing and may cost: three more
pairs of runs on the loaded machine, with the old store, gave 0 to 4% more CPU and 0.5 to 8% less throughput. Batches are full there
anyway, and the counts show slightly more syncs and context switches. They stay on, because large clusters are in the other regime.

## Left alone

Copies and allocations in Raft and the log were expected to matter. In a profile at saturation, building and parsing batches took
1.5% of the server's CPU, and encoding log frames under 0.5%. `fdatasync` took 7%, and 11% at 2,500 operations/s per server, where there
were 0.19 syncs per operation. Spacing syncs would add latency to every change, and the event loops already batch under steady load.

## Returning leaderships

A restarted server got all its leaderships back at one instant, each as soon as that group alone was in sync. Now a shard reports
while it receives a snapshot or replays any log, which holds back all of its groups, and they return in 8 steps over 1.5 s. With a
restart under a closed loop of 128 clients, the slowest operation took 123 ms. The stall of 14 s that prompted this was not reproduced
before the change, and overload shedding was added at the same time, so the gain of this change alone is unknown.
