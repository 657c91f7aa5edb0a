# Partitioning the namespace

## Problem

Two billion files need many Raft groups. The main job creates a temp file, writes it and renames it,
usually within one directory or between close ones. A change within one group is one consensus
round. Across groups it is two before the reply, a third after it, and three log entries.

## Options

| Unit | Create, write, rename in a directory | Listing | Handles when data moves |
| --- | --- | --- | --- |
| Hash of the object id | Almost always a transaction | One group | Stable |
| Hash of (directory, name) | The rename is a transaction | Every group, so no cheap snapshot | Stable |
| Subtrees that migrate | Local | One group | Need a lookup service, or change |
| A directory with its entries and the files created in it | Local | One group | Stable: the id names the partition |

The last was chosen and is the only one built. Its cost is that one directory is bounded by one
event loop, and that an object stays in its first partition after it is renamed elsewhere.

## Where a new directory goes

Partitions never split, so `mkdir` is the only moment to balance. The first two levels below the
root are spread, since they separate projects and runs, which rarely rename between
each other. Deeper directories stay with their parent until that partition has twice the objects or
the request rate of a sampled one, plus a margin.

The first version spread round-robin. A server leads consecutive partitions, so the five projects of a
`mix` run all landed on one server, which made 99.9% of the proposals. Steps of the golden ratio
balanced the servers but not their event loops: the projects of 256 clients often kept only four loops busy. The choice now alternates
between leaders and takes each leader's partitions in order, so it visits every loop before it repeats one.

The margin was first 50,000 objects. With 10 million files, each project of `mix` exceeded it during the preload and was scattered:
51% of the renames crossed partitions, against 3% with a million files, and the loops spent 90 µs per operation instead of 55. Two
billion files are about 4 million per partition, so the margin is now a million.

A rule that spills every Nth directory of a long run was considered and dropped without being built.
Most directories are leaves, so it would mostly move leaves, which adds transactions and moves no
load.

### Spread or kept with the parent

Both sides are one setting, `directory_spread_depth`. A depth of 1,000 spreads every directory. Each figure is one run with
client caching on, at commit 33894bd.

10 servers on 4-core virtual machines with a round trip of 2 ms, and 600 clients (192 for `publish`):

| Depth | `mix --paths`, closed loop | The same at 45,000/s offered | Cores per server at that rate | `publish`, files/s |
| --- | --- | --- | --- | --- |
| 2 (chosen) | 100,100/s, 102 µs | Kept up, 182 µs | 0.4 to 1.2 | 2,600 |
| 5 | 41,900/s, 300 µs | 39,400/s, 311 µs | 1.0 to 1.5 | 2,910 |
| 1,000 | The preload missed the start time | 22,700/s, 488 µs | 1.0 to 1.3 | 3,230 |

3 servers of one event loop and 256 clients on one 8-core machine, for three machines:

| Depth | `mix --paths`, thousands/s | Renames across partitions | `publish`, files/s |
| --- | --- | --- | --- |
| 2 (chosen) | 43; 92; 42 | 0% | 2,390; 4,740; 2,340 |
| 5 | 31; 50; 28 | 54% | 2,720; 4,260; 2,880 |
| 1,000 | 27; 32; 18 | 58% | 3,160; 3,820; 2,970 |

We expected spreading to win on separate machines, where 12 projects load 10 servers unevenly. It does even out the load, but
above the level of the busiest server without it: half of the renames become transactions, a cold path needs a request per
partition, and replication batches are emptier. `publish` gains up to a quarter, because its renames cross partitions either way.

## Threads

A server is a set of shards that share nothing but the log and the store. Group g is on shard
g mod N, and the connection preamble names the shard, so a request is read, executed and answered on
one thread. The alternative, one connection per server with a hand-over between threads, needs fewer
sockets and costs two wake-ups per request. A request that reaches the wrong shard is forwarded like
one that reaches the wrong server, so no second mechanism exists.
