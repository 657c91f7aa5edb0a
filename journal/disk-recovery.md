# Returning with an empty, old or damaged disk

## Problem

Raft assumes that a server remembers its votes and acknowledgements. Before this change a server refused to start without its
data and could never rejoin, and a restored copy was not noticed at all. The failure is short: A and B acknowledge a write, B
is restored, A is down, and B elects C, which lacks the write. `RecoveryTest.VoteAfterDataLossIsDetected` runs that schedule
with the protection removed, and an acknowledged index is reused. The random test with lost disks failed in 6 of 8 seeds
without the protection. With it, that test and its variant with moves passed 150 seeds each.

## Making a replica safe

The options were compared by reasoning; only the last was built.

| Option | Finding |
| --- | --- |
| A new replica id, through a move that adds and removes the same server | Needs a working control group, which may be the group that lost the disk, and a majority of the group without this replica. It cannot start a cluster whose disks were all copied, or repair two bad disks of three. It also copies every chunk again. |
| Wait for a leader and catch up, as in Viewstamped Replication | Needs a second mechanism for the cases without a leader. It is also unsafe as it stands in a group of five: see below. |
| Compare logs, and vote as if the newest of them were one's own | One mechanism for all cases, with no leader and no control group. Chosen. |

In a group of three, a leader that is confirmed without the replica is the same as an answer from both other members. So the
comparison with every member costs no availability there, and it needs no election.

A group of five should recover with one more member down. The first idea was to accept three intact answers and their highest
term M. Two schedules break that:

- The silent member is a candidate for term M + 1 and holds the forgotten vote. The replica then acknowledges an entry of term
  M, and the candidate wins without that entry.
- The silent member leads and holds a forgotten acknowledgement. A member that has already answered acknowledges the same entry
  afterwards, so it commits although no answer showed it.

Pre-vote bounds the first: a term begins only after a majority has stored the one before it. So the replica moves to term M + 1,
with its vote spent, and asks again. The members enter that term before they answer, which also ends the second schedule. The
price is one election per group, paid only while a member is unreachable.

The replica's own membership may be as old as its disk, so it takes the membership from the newest log. That one may be
uncommitted and later overwritten, so the previous membership is covered too. A learner's log is ignored, because a bound that
only a learner meets would block every election.

The state is one flag per server, not one per replica. A wiped server does not know which replicas it had until the control
group confirms its map, so a server-wide flag was needed anyway. A crash repeats the comparison of replicas that had finished,
which is one round trip each. `status` counts none of the server's replicas as in sync until the flag is cleared.

## Evidence

| Candidate | Finding |
| --- | --- |
| Inode number and birth time of a file | `cp -a old/. data/` keeps both. |
| Its change time as well | No copy can set it, and renaming the directory leaves it. A copy from the same boot has an identical file, which `rsync` skips. |
| The newest log segment's modification time is before its change time | Covers that case. The rename of a new segment has the same effect for the duration of a sync, hence the tolerance of 250 ms. |
| A boot count that peers remember | Misses a snapshot of a running server: the next boot has the expected count. |
| The durable position of the write-ahead log | Covers that case with one number per server instead of one per group. |

A wiped server starts both numbers again, and a peer that was down during its recovery would report it as rolled back later. An
epoch, drawn from the clock whenever a disk is found old, orders the two histories. A false report costs one more recovery.

## Damage

Log and store are shared by all groups, and a damaged frame does not say whose entries it held. Both are therefore moved aside
whole, and the server recovers as if they were lost. Repairing single entries would copy less, but needs the identity of each
entry stored apart from it.

Damage can surface in the middle of an apply, on any thread. Unwinding from there would need an error path through every state
machine. The server instead records the request and executes itself again, which reuses crash recovery. At first the exec
released the lock of the data directory, and a concurrent `cluster start` spawned a second server in the gap. The lock now
outlasts the exec.

## Remaining limits

- If a majority of a group loses its disks, the group resumes from the newest log that remains, which may lack acknowledged
  entries. The quarantined files are not read again.
- Removed replicas whose logs name no later member can complete a comparison. The placement rules that out only if the recovering
  server has stored a map in which a later move has added a server.
- A copy that is restored after the cluster has already resumed from older ones belongs to another history. That is not detected.
