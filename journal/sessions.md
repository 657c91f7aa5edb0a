# One heartbeat per client

## The problem

A client had three ways to stay alive, each per partition: a long poll for writer callbacks, a long poll for size watches, and a lock renewal. A fourth poll compared the size of every open file.
So a leader's load grew with the mounts, and a mount's with its partitions.

| Case, at 7d169ffa | Result |
| --- | --- |
| 4,000 mounts on 60 servers each open 160 files in 80 projects | A third of the opens finished in 45 s. At 54 files per mount, the servers took 205,000 `watch_sizes` requests a second |
| A lock beside 50,000 open files | 0.6 to 0.9 s and 45,000 requests, because each grant queried every open file |
| An append to a log that 100 idle mounts hold open | 25 times the latency without them, and 305 requests |
| A failover | Every mount registered every watch of the partition again |

## The design

[docs/sessions.md](../docs/sessions.md) describes it. These choices were open.

| Question | Options | Choice |
| --- | --- | --- |
| When does the relay answer a heartbeat? | At once, with the result of an earlier report. Or with the next report | With the next report, at most 400 ms later. The relay then keeps no state per client, a confirmation is one interval fresher, and a lock's urgent heartbeat takes the same path |
| What does a report list? | All the relay's clients, recorded by every shard. Or each partition's clients | Each partition's. With one partition per shard the worst case is equal, and a mount that uses 3 of 480 partitions costs 3 entries |
| What does a cut link fall back to? | The old long polls. Or a poll that returns at once | The latter, every 3 s. It also gives the leader a direct address for its pushes. The long polls remain only below feature version 7 |
| What does a timeout do to a watch? | Makes it idle. Or ends the client's watches in the partition | Ends them. The watch of an unidentified writer must learn of every gap, and the epoch already told it |
| When is a change recorded? | When the mutation's reply is prepared, as before. Or when it is applied | When it is applied. A lock relies on the absence of a flag, so a hole punch and a mutation without a reply must set it too |
| What does a new leader announce? | Every change. Or the first change of each file that is older than its term | The first. Files that a job creates after the failover are never announced, so a busy partition sends nothing |
| How does a follower know the changes? | From commands. Or from the records in their effects | Both, because it applies either. Any record of a file counts, which at worst registers an unchanged file again |
| Does a lock always confirm the watches? | Yes. Or only with over 16 open files | Only then. With few files the cache answers the queries, and a heartbeat would add a third request to SQLite's two |

A lock lease is renewed directly after 1.5 intervals without a confirmation, and not after 3 as for the other state. The leader keeps a lease for 1.1 periods, which is 1.5 intervals more than the period. With 3, a relay's failure just before
an outage could have ended a lock within less than a period. The report interval is 400 ms instead of 500, so that a healthy confirmation arrives within that time.

At first a file that was open for reading and writing could become idle too. A `write` or a truncation cannot wait for the activation, because its caller holds the inode's lock.
Two mounts that append in turn could then each miss the other's size. Such a watch now stays active.

A key that is limited to projects gets no announcement, because the ids would show the activity of other projects. Its mount registers all watches after a failover, 8 partitions per heartbeat.

## Results

One run each, on one host with 32 cores and a load average near 100. So the counts are exact, but only the ratio of two latencies in one run means something. The figures before are those of the first table.

| Case | Before | After |
| --- | --- | --- |
| An append beside 100 mounts with 1,000 idle readers, against none | 25 times; 305 requests per append | 1.3 times (4.7 and 3.5 ms). The readers sent 6 requests a second per mount, at any rate of appends |
| The same while each reader reads once a second | Not comparable | 12 times (41 ms) |
| A lock and unlock beside 50,000 descriptors, against none | 0.6 s; 45,000 requests | 1.0 times (8.3 and 8.1 ms); 3 requests |
| An idle client with a watch, a lock and a writer in each of 12 partitions, in virtual time | 28 requests a second, by the intervals of the polls | At most 1.1 |
| 240 unused watches through the death of a leader, in virtual time | Each registered again | No request beyond the heartbeats |

The heartbeat gives the fourth row, idle watches the first, announcements the last, and the confirmation of watches the third.
A mount of 7d169ffa with new servers, and a new mount with its servers, kept a lock, a watch and a mapped write through 17 s of idleness.

The simulator's `watches` workload finds each of its four planted bugs within 6 seeds. `library` finds a relay that confirms without the leader. `mounts` finds a confirmation without the flag for a callback, which `writers` did not within three minutes.

Some cluster tests silenced a writer by discarding its polls. It then stayed alive through its heartbeats, and was revoked only as stalled, after 60 s. They now discard the heartbeats too.

## What remains

- A reader that polls a growing file activates its watch with each `read`, so appends still wait for it.
- A refresh queries the size, although the notification has it. That size may be older than one that the mount has installed since.
