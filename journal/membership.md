# Membership: how replicas follow the cluster map

## Problem

The control group decides where replicas belong, but each group's Raft log decides who votes. A map
reaches servers late and out of step, a move's target can die at any point, and a server can leave a
group and join it again. None of that may lose a vote, an entry or a chunk.

Only the chosen options were built. The others were rejected on the counterexamples given here.

## Who may delete a replica

| Option | Counterexample |
| --- | --- |
| A server deletes a replica as soon as the map drops it | A move is cancelled while a leader with the older map promotes its target and removes the old voter. The target then deletes a voter's data |
| A replica deletes itself when its log removes it | A removed replica does not receive that entry, and one that was down receives nothing |
| The map lists every replica that may be a member, until a committed membership proves the move complete | Chosen |

A cancellation is therefore a move too. The leader writes each move's version into the membership,
even if no member changes, and ignores older moves from then on. Once that entry has committed with
the target voters, no leader with an older map can act, and the control group may prune the list.

## Votes of a deleted replica

Take voters A, B and S, with B down. C replaces S, which deletes its replica and is later added
again. B returns with the old membership, and asks S for a vote. S's log is empty, so it grants it,
and B leads without the committed entries.

| Option | Weakness |
| --- | --- |
| Keep the term and vote as a tombstone | The counterexample needs only the forgotten log |
| An added replica votes only once it has caught up | A server that skipped a map can be promoted with its old replica, and delete it afterwards |
| A replica id in the map, the membership, the messages and the hard state | Chosen. It is 0 for initial members, which costs no bytes in messages |

The id also removed bootstrapping as a special case. Every replica starts with the group's initial
membership, in which an added replica is no voter because its id differs.

## Order of steps

Adding before removing is right while the old voter lives. If it is dead, that order passes through
four voters with one dead, and the death of the new one in that window loses the majority for good.
So a voter that is not ready is removed first, but only once its replacement has caught up. Joint
consensus would also close the window, at the cost of a second kind of majority in the core.

## Chunks

A chunk on two of three voters is on a minority once there are four. A check followed by a promotion
misses the chunks that are logged in between, and under load a learner always has some write in
progress. The leader therefore pauses the group's writes, waits until the members report the whole
log as complete, and proposes in the same step. A pause is cheap, because a writer can use any group.

A chunk that no replica can supply blocks its group's moves. Skipping it would discard the blocks of
it that are still readable.

## Leadership transfer and intents

A transfer aborts the home partition's attempts in progress. The messages that told the participants
were tasks of the leader's term, so they ended with it, and each participant held its locks until it
inquired. The first plan was to let attempts drain before a transfer. That was unnecessary: an abort
is final whoever leads, so its delivery now belongs to the shard.

| Abort delivery | Slowest rename |
| --- | --- |
| Ends with the term | 224 ms |
| Outlasts the term | 13 ms |

These are simulated times from `MembershipTest.DrainAndStopDoNotStallTransactions`: 16 clients move
directories between three partitions while a server is drained and then loses power.

## Map distribution

| Option | Weakness |
| --- | --- |
| Poll the control leader | 100 ms needs 10 read barriers per second and server |
| A version in each `PeerBatch` | A server without replicas has no links |
| One long poll per server, at any control replica | Chosen: one request per second and server |

An applied map is committed, so the poll needs no barrier. Only "this group does not exist" does.

## Evidence

Each safeguard was removed in turn, and its test failed: the replica id checks, the chunk condition,
the abort delivery, and the postponement of compaction during a snapshot. The random test with
moves, cancellations and delayed maps passed 1,000 seeds, and the test of whole servers with power
losses passed 900. The suite runs 24 and 8 of them.

Three real servers ran `mix` at 4,000 operations per second, on tmpfs, on a machine with twice as
many runnable threads as cores. Around a drain and stop, the slowest operation of each half second
took 9 to 30 ms, against 10 to 40 ms before it. In another run, the servers adopted a new map within
19 ms of each other.
