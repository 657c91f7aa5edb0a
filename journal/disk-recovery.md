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

[bugs/restore-detection.md](bugs/restore-detection.md) has since replaced the tolerance and the touched witness below.

| Candidate | Finding |
| --- | --- |
| Inode number and birth time of a file | `cp -a old/. data/` keeps both. |
| Its change time as well | No copy can set it, and renaming the directory leaves it. A copy from the same boot has an identical file, which `rsync` skips. |
| The newest log segment's modification time is before its change time | Covers that case. The rename of a new segment has the same effect for the duration of a sync, hence the tolerance of 250 ms. |
| A boot count that peers remember | Misses a snapshot of a running server: the next boot has the expected count. |
| The durable position of the write-ahead log | Covers that case with one number per server instead of one per group. |

A wiped server starts both numbers again, and a peer that was down during its recovery would report it as rolled back later. An
epoch, drawn from the clock whenever a disk is found old, orders the two histories. A false report costs one more recovery.

### A change of owner is no restore

`chown -R` or `chmod -R` on every data directory made the whole cluster wait for a forced recovery. Both set the change time of
each file and keep its inode, birth time and modification time, exactly as `cp -a old/. data/` does. No time or content in the
directory tells them apart, so the evidence has to be something that a copy cannot bring back.

| Candidate | Finding |
| --- | --- |
| Ignore the change time if the owner or mode differs from a recorded one | The reported case changes neither, and a restore is often followed by `chown` |
| The log position in a file name, renamed as the log grows | Exact only with a rename per commit. Not built |
| Blocks allocated beyond the end of a `witness` file | No tool copies them, a truncation frees them, and `chown` leaves them. Chosen |

`rsync` skips a file of equal size and modification time, so a running server touches the witness ten times a second. The test
restores with `cp -a`, `cp -r`, `tar`, `rsync` and `rsync --inplace`, each followed by `chown -R`. One case is left to the peers:
`rsync --inplace` of a copy from the server's last second, followed by `chown`. Without a witness, as on the first start after an
upgrade, a new change time still counts as a restore.

## Damage

Log and store are shared by all groups, and a damaged frame does not say whose entries it held. Both are therefore moved aside
whole, and the server recovers as if they were lost. Repairing single entries would copy less, but needs the identity of each
entry stored apart from it.

Damage can surface in the middle of an apply, on any thread. Unwinding from there would need an error path through every state
machine. The server instead records the request and executes itself again, which reuses crash recovery. At first the exec
released the lock of the data directory, and a concurrent `cluster start` spawned a second server in the gap. The lock now
outlasts the exec.

## When a group may resume by itself

At first, the answers of all members were enough. That is wrong once the recovering members could have formed a quorum, and the
intact ones cannot tell: even a leader that never stopped may have been deposed without noticing. A copy of a whole cluster looks
exactly like an old backup, so it is not provable either, and now needs the operator.

The first rule that came to mind, "the recovering voters are no majority", misses the successor of the newest known membership.

| Voters | Smallest quorum | Why |
| --- | --- | --- |
| 1, 3, 5 | 1, 2, 3 | The majority. A successor needs at least as many of them |
| 4 | 2 | Two can commit the removal of another |
| 2 | 2, counting learners | One voter and the learner can commit its promotion |
| 2, in a move to 1 | 1 | One commits the removal of the other |

The last row is how a wiped server could recover against removed replicas: every other change leaves a trace in an intact log,
which names the next members to ask. The membership now records its move's target size, so the rule needs no current map. The plan
of a move no longer passes through a single voter on its way to more.

## Forced recovery

The options were compared by reasoning; only the last was built.

| Option | Finding |
| --- | --- |
| The control group commits a reset, and the survivor follows the map | The control group needs a second mechanism for itself |
| Each recovering replica is told to accept the loss | Does not cover dead servers, and the permission is lost in a restart |
| The survivor becomes the only member | The others delete their replicas, with chunk files that may be the last copies |
| The survivor becomes the only voter, and the others learners | One request per group. The learners' comparison ends by the normal rule, and a normal move promotes them. Chosen |

A fixed jump of the serial was the first plan. It fails when one backup is restored twice: both recoveries start from the same
serial. Random jumps collide too often in 48 bits. The age of the file system orders all histories, and at 128 serials per
millisecond uses half of the serials in 35 years. A fixed margin remains for a clock that is behind.

Refusing retries from before the recovery with *outcome unknown* was considered and dropped. Their first execution belongs to the
discarded history, so they run once in the surviving one.

## Rollbacks that no peer reported

3 of 1,397 simulated rollbacks went unreported. With half of all faults forced to be rollbacks, 3 of 2,517 did. One server had no
replica, and two hosted no partition and had idle groups. None had lost an entry or a term that a peer knew of, so there was nothing
to report. The simulator now compares the restarted server with the leaders' match indexes and the terms in which it led, and
requires a report if it lacks any.

The planted `vote-after-data-loss` needs three servers in particular states, which independent faults produced in about 1% of the
seeds. Half of the disk losses now set that state up, and 21 of the first 100 seeds catch the bug.

## Remaining limits

[bugs/discarded-history.md](bugs/discarded-history.md) has the later state of the last three.

- The quarantined files are not read again, although one flipped byte leaves most of them intact. Chunk files that the surviving
  log does not list are deleted.
- Lost servers that return with their data cannot affect a recovered group's log ([bugs/summary-review.md](bugs/summary-review.md)). But together they
  serve the discarded history until they hear of the recovery, by a Raft message or by the new map. Nothing on their disks tells them
  of it, so only a rule that no majority serves without its absent members would close that gap.
- `fsck` repairs nothing. Only a dangling entry can be removed.
- A copy that is restored after a forced recovery has discarded some of its entries belongs to another history. That is not detected.
