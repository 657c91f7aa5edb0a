# Ordering directory renames: mark, then validate

## Problem

Moving A under B and B under A are each legal, and together detach a cycle. The two renames can have
different home partitions and share no directory entry, so no log orders them. The requirement is
2,000 such renames in flight without a cycle, a deadlock or starvation.

## Options

| Option | Why not |
| --- | --- |
| One lock per file system, as Linux does (`s_vfs_rename_mutex`, in `Documentation/filesystems/directory-locking.rst`) | Held across at least two consensus rounds. At 1 ms a round that is 500 renames/s for the whole cluster, and its holder's failure stalls everyone |
| One Raft group that holds all directories | Bounds every mkdir and directory rename by one event loop |
| Shared locks on every ancestor of the destination | A log entry to lock and another to unlock in each partition on the chain. The root's partition takes part in every move |
| Mark the moved directory, then only read the ancestors | Chosen |

The figures are arithmetic; only the last option was built.

## Choice

The intent on the moved directory's link is durable before the first ancestor is read, and a read
treats a pending link as a conflict. Of the renames that would form a cycle, the last to mark sees
all the others, pending or final. Ancestors cost a read barrier and no log entry, and one request
returns the whole run of ancestors within a partition.

Details that are easy to get wrong:

- The mark is needed even when the directory is in the home partition. `run_prepared_step` exists
  for that case.
- Finding the moved directory on the chain does not prove `EINVAL`, since the links were read at
  different instants. A refusal needs a second collection that agrees. A success does not.
- Such a chain can also loop without passing the moved directory, or end at a removed ancestor. Both
  restart the attempt.
- Two renames that each mark and then read the other's mark would wait forever. The younger restarts
  (wait-die) and keeps its age, so the oldest always finishes.

`RingOfConcurrentMovesLeavesExactlyOneRefused` runs a ring of 12, and the simulator's planted bug
`kNoAncestorValidation` shows that the checker notices when the validation is missing.

## Starvation with 2,000 renames in flight

`bench rename-race` showed that "a pending link is a conflict" does not scale. Nearly every move has a
moving ancestor, so nearly every move waited or restarted, and each read its 30 ancestors one
partition at a time. The simulator never has more than a few dozen renames in flight, so it could not
show this.

Each row is one or two runs of 10 s on 3 servers of 2 shards. The machine had 45 to 100 runnable
threads on 32 cores, so one consensus round took 40 to 70 ms, and only large differences mean anything.

| Validation | Renames/s | p50, ms | p99, ms | Longest, s |
| --- | --- | --- | --- | --- |
| A pending link is a conflict | 720 | 1,630 | 10,400 | 11.4 |
| Follow pending links too, and share reads; on a route to the directory, as before | 3,800 to 7,700 | 250 to 490 | 470 to 1,020 | 5.0 to 9.3 |
| Only the youngest move of a route restarts | 3,500 | 530 | 1,040 | 5.2 to 6.7 |
| That, with at most 64 transactions per shard | 2,300 to 2,800 | 270 to 480 | 2,700 to 3,100 | 3.3 to 8.6 |
| No limit, and a timeout per read instead of per request (chosen) | 3,000 to 5,200 | 360 to 630 | 650 to 1,160 | 4.1 to 7.0 |

- Following both parents is safe by the same argument. Of the renames that would form a cycle, the
  last to start searching sees each of the cycle's links as pending or final, and follows either.
- A ring of 7 under plain wait-die kills all but the oldest, seven times over. One restart is enough
  to break a ring, and the other six then commit together.
- Traces showed validations that made steady progress and were started over by the request's 2 s
  deadline, several times in a row. That was real starvation.
- The limit (the commit "Limit the transactions that a shard coordinates at a time") was meant to keep
  rounds short for the moves that conflict. It did, but in a closed loop all clients end up in the
  queue of the shard with the most hot parents.

## The longest rename was still too long

`rename-race` trips its starvation check on an overloaded machine. In the runs on that machine, the
longest rename was about 15 times the median at any load. Up to 14 moves of one ring depend on each
other, cycle refusals run one at a time, oldest first, and each pays the queueing delay of every round.

Three runs of 30 s per row on an otherwise idle machine gave a higher ratio, and tripped the check too.

| Validation, with 2,000 in flight | Median renames/s | Restarts per answer | Successful moves of hot parents | Longest / median | Runs with starvation |
| --- | --- | --- | --- | --- | --- |
| A pending link is a conflict (`d00783ffca24`) | 4,490 | 4.2 to 4.8 | 1,287 to 1,515 | 10 to 20 | 0 of 3 |
| Chosen (`511464ac55f5`) | 14,040 | 0.28 | 583 to 1,648 | 20 to 34 | 1 of 3 |
| Chosen, on 4 CPUs | 4,510 | 0.16 to 0.17 | 148 to 541 | 22 to 30 | 3 of 3 |

- Following pending links tripled the throughput and cut the p99 from 2.4 s to 0.36 s. The gain is in the
  moves of leaves: the hot parents move no more often, and the longest rename is no shorter (4.0 s
  before, 4.2 s after). The earlier commit was not run on 4 CPUs.
- The run that failed on 32 cores had a third of the throughput of the other two. The 4-CPU and
  32-in-flight runs right after it were also the slowest of their rows, which suggests load on the
  virtual machine's host. That was not confirmed.
- With 32 in flight the ratio is 23 to 27, but the longest rename takes 0.18 to 0.31 s.

| Remedy | Result |
| --- | --- |
| A timeout that grows with the request's age, from 2 s to 16 s | Dropped. In one run of 30 s on the overloaded machine, the median was 2.1 s and the longest 32.8 s |

## What ended the starvation

Each row is one run of 30 s on each of three idle 4-core virtual machines: 3 servers of one event loop and
`bench rename-race --threads 2` on the same machine. The machines differ in speed by a third.

| Change | Answers/s | Longest, s | Starved | Moves of hot parents |
| --- | --- | --- | --- | --- |
| None (1e70493) | 3,400; 4,750; 3,470 | 7.6; 5.8; 12.3 | 9; 4; 15 | 354; 580; 366 |
| Refuse a cycle without a mark, and queue for a contended lock | 3,500; 4,480; 3,300 | 6.6; 3.8; 7.6 | 2; 0; 2 | 529; 631; 483 |
| That, with at most 32 moves per shard | 2,600; 3,870; 2,320 | 1.4; 1.3; 1.8 | 0 | 663; 902; 606 |
| 64 | 3,220; 3,790; 2,660 | 1.8; 1.3; 1.4 | 0 | 740; 786; 661 |
| 128 (chosen) | 3,390; 4,180; 3,290 | 1.8; 1.7; 1.8 | 0 | 741; 843; 732 |
| 256 | 3,460; 5,030; 3,440 | 3.1; 1.5; 2.7 | 0 | 712; 1,022; 724 |

- We expected the refusal without a mark to be the whole remedy. It removed a third of the longest delay. The rest is that
  a ring needs several attempts in turn, and each round of each attempt queues behind 2,000 other moves.
- The proof reads the route twice without holding a lock, including the moved directory's own link, and looks up the target with
  the caller's credentials in between. Without that lookup a caller could learn what lies below a directory that it may not search.
  The refusal is still a log entry: otherwise a late duplicate of the request could succeed after the client saw `EINVAL`.
- Priorities in every queue (sockets, Raft batches, the log) would shorten the rounds of old moves only. A limit shortens all rounds and
  leaves one queue, which is ordered by age. A move keeps its slot across restarts, and its deadline starts at admission.
- A limit couples moves that are otherwise independent: 128 that wait for an unavailable partition would stop the rest. So nobody
  queues for more than a second. That also stops a closed loop from collecting all clients at one shard.
- Small limits cost throughput, because searches share fewer reads. At 128 the cost is 3 to 7%, and p99 rises from 1.0 to 1.2 s.
- The limit first applied only if the *source* named a directory, so the exchange of a file with a directory bypassed it. A move now
  takes its slot when the operation asks for a mark. An exchange knows that only from the intent on its target entry, which it releases
  before it queues: the admitted moves may be waiting for that lock.

## The p99 of `rename-race`

The goal is 100 ms. With 2,000 moves in flight, even a mean of 100 ms needs 20,000 answers/s. A move costs about 500 µs of server CPU on
a loaded machine, in a flat profile, and the closed loop collects its clients in the admission queue of the busiest shard.

| Moves per shard; two runs of 5 s on a loaded machine | Answers/s | p50, ms | p99, ms | Longest, s |
| --- | --- | --- | --- | --- |
| 128 (kept) | 11,500; 7,800 | 59; 135 | 1,150; 1,280 | 1.3; 1.5 |
| 1,024 | 9,500; 8,400 | 165; 217 | 550; 660 | 1.2; 1.5 |

The higher limit halves the p99, doubles the median and still misses the goal. It was not adopted, because on 4 cores the longest move
already grew at 256.

On 5 servers of 2 event loops, the p99 was the queue's timeout of a second plus one move. The limit now grows with the queue: a shard runs at
least a third of its moves, so a move queues for about twice the duration of one. With 2,000 moves on three shards that admits about 220 each,
between the two best rows of the table for 4 cores.
