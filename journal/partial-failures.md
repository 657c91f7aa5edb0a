# Scrubs, partial failures and overload

## Problem

A server can be alive and useless: its disk hangs, its data has silently changed, or one client takes all its time and
memory. Liveness messages show none of these, and the last can even suppress them.

## Detecting a stalled disk

| Option | Result |
| --- | --- |
| Write and sync a probe file | Finds an idle disk's stall, but an idle server would never stop writing. Not built |
| Step down after a fixed time | With all disks slow or full, every new leader steps down in turn. Not built |
| Count the finished callbacks of each disk thread, and hand over only to a majority that is not slow | Chosen |

The leader is stalled at 30 ticks, and a follower is slow at 10. Followers write the same entries, so a common cause reaches
the lower threshold first. In simulation, a hung log lost its leadership within 1 s. With every log operation taking 0.3 to
2 s, a minute of writes saw more than 30 stalls and no election. The ordinary transfer is enough, because the two followers
commit without the leader's copy.

## Comparing stores

| Option | Result |
| --- | --- |
| A running hash, updated by each write | Covers what was written, not what the disk holds now. Not built |
| Send a snapshot to a diverged member | Needs a path that replaces a state at the same index, and another for the leader. Not built |
| A log entry starts a digest of a snapshot, and a move replaces the replica | Chosen. Leaders and followers take the same path |

A leader that has diverged can still send a snapshot before it is found, and then two of three replicas agree on wrong data.

## Continuing a scrub after a restart

A cursor on disk is one more file to version and to sync. The position is computed from the wall clock instead: the fraction
of the period that has passed, times the number of chunks. The first version computed it when the replica loaded. A replica
whose store had never been synced then saw an empty catalog, and verified nothing in 36 restarts. It now waits one step.

## Overload

Limiting a client's input does not limit the work of one loop iteration, because one read barrier releases every read that
waited for it. So reads are scheduled after their barrier, in slices of 2 ms. Discarding the oldest stored reply bounds a
client whose watermark never advances, but would fail an honest client's slowest call, so the library waits at the same limit.

`overload_test.cpp` on three servers with one shard each, one run per row, on a machine with 32 cores and a load average
of about 70. No run had an election. The same loads were not measured without the limits.

| Greedy client | Connections | Peak resident MiB of the leader |
| --- | --- | --- |
| Lookups | 100 | 131 |
| Creates with a constant watermark | 30 | 127 |
| Batches of 4,096 objects | 1 | 40 |
| Listings of 2,000 entries | 1 | 59 |
| The same, through a follower | 8 | 76 |
| Reads of 256 KiB whose responses are never read | 100 | 701 |
| Chunks of 4 MiB | 30 | 447 |

A second client kept working in each run, but slowly: a round of 20 creates, 20 lookups and 20 listings took a second or
more. Its listing waits behind up to 128 bulk queries of each greedy connection. Scheduling reads by connection would
shorten that, and is not built.
