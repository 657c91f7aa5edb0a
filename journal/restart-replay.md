# The stall after a restart of all servers

## Problem

Calls stalled for 16 s at 3 million files, and for 31 s at 30 million. The store became durable only when the write-ahead log exceeded its
256 MiB, so a restart replayed up to that much. While a member was absent, the log was not compacted, and the replay could reach 2 GiB.

A profile of one server at 3 million files had 7.8 s of CPU in the event loops, 2.7 s in reads of the store, and 0.7 s in reading the log.
No function dominated. A read of an uncached row cost about 40 µs of CPU on a loaded machine.

## Options

| Option | Finding |
| --- | --- |
| A smaller log | A server that is down briefly would need snapshots |
| A checkpoint by time | It bounds nothing at a high rate, and writes needlessly at a low one |
| A checkpoint by bytes of log | Replay costs per entry. Short-lived files with content would reach the store after a few thousand entries |
| A checkpoint per 65,536 entries of a shard (chosen) | See below. All shards take it together, because each sync adds a table to level 0 |
| Load the rows of 512 entries ahead instead of 64 (chosen) | Not measured by itself |
| Followers replay after the shard's new leaders (chosen) | Two thirds of the replay is for followers. From listening to serving, with the same 57,000 entries, alternating on a loaded machine: 2.56, 1.58, 1.76 and 2.23 s without it, and 1.45, 0.91, 1.03 and 1.31 s with it |

With the checkpoints and the longer lookahead, `scripts/bench_recovery.py` gave 6.0 s in both restarts at 35 million objects and 60,000 operations/s.
The load of the earlier 31 s is not recorded here. The last change was not measured at that size. The first calls finished after 2.4 to 2.9 s. Most of that
is probably the start: it parses the whole log twice and keeps the entries that the store already has. The goal of 3 s needs that removed.

## Cost

Checkpoints make flushes smaller and more frequent. By calculation, level 0 is compacted about 1.7 times as often. Short benchmarks now
include flushes that used to happen after their end. Neither effect was measured alone.

## Cost per operation past the cache

At 60,000 operations/s, directly after the preload, servers used 177 µs per operation at 30 million files and 117 µs at 3 million. The second run
fell behind its schedule, so the ratio of 1.5 is unreliable. The event loops used the same time in both. The difference was compaction (57 against 24 µs),
which includes the debt of the preload, and reads of the store (26 µs against under 2).

The profile of a read is flat: about a sixth is waking threads, a seventh is the thread-local and test hooks of Debian's RocksDB, and
the rest grows with the number of tables in level 0. Nothing was changed.
