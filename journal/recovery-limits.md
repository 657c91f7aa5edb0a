# Three cases that can be neither right nor an error

Each argument has two runs that give a process the same inputs. The process must answer in the first run, so it gives the same answer in
the second, where that is wrong.

## Lost servers that return

Servers 1, 2 and 3 hold a group. In both runs, 1 and 2 lose power, 3 crashes some time later, 1 and 2 restart, and a new client calls them.

| Run | While 1 and 2 are down |
| --- | --- |
| A | Nothing happens |
| B | The operator declares them lost, and recovers the group on server 3, which acknowledges changes |

The recovery writes only to server 3. Servers 1 and 2 and the new client therefore have the same disks, clocks and messages in both runs.
In A a majority is intact, so they must serve. In B they then serve the discarded history. A history id cannot help, because nobody who
knows it is reachable.

| Way out | Cost |
| --- | --- |
| Wait for every server after a restart | The cluster stays down whenever one machine does not return from a power loss |
| Ask a witness outside the servers | It is one more voter, and the argument repeats when it is unreachable |
| Fence the lost servers | This is the operator's step: delete their data |

Any contact ends run B: a server with the new map stops them, and a client that knows it ignores them.
`KnownIssueForcedRecoveryTest` shows the case, and `ClientThatKnowsTheRecoveryIgnoresThem` its boundary.

## A pause that both clocks miss

A host holds a lease, and is about to answer a read from its cache.

| Run | Between two of its instructions |
| --- | --- |
| A | Nothing happens |
| B | The hypervisor stops it and its clocks. The lease ends, another client changes the item, and the host resumes before any message reaches it |

The host's memory, clocks and messages are equal. An answer without a round trip is the purpose of the lease, so it answers in A, and in B
that answer is stale. To be right in B it must ask a majority for every read, which is `configure --leases off`. The other side could
instead wait for the holder without a timeout, and then one crashed client would block changes permanently. `KnownIssueLeaseTest` shows the case.

## Restored memory

A group's servers are restored from snapshots that include their memory. The leader continues its term, so it starts no new
[serial range](serial-ranges.md), and its random generator repeats.

| Run | Between the snapshot and the next request |
| --- | --- |
| A | Nothing happens |
| B | The leader issues id X, a user stores its handle outside the system, and the servers are restored |

A peer that was not restored reports the rollback. Otherwise a gap in the clock of the leader, of another server or of the client reveals
it, and the serials skip. If there is no gap either, the leader's state and the request are the same in both runs. It must create the
object in A, so it issues the same id in B, and that is X. This part is a proof for any server that is a function of its memory, clocks and messages.

Hardware randomness at each creation is outside that model, and would turn the certainty into a probability. It needs ids that
have room for it. Uniformly random 48-bit serials repeat without any rollback, about 18 times in a partition's first 100 million objects, unless the
partition stores every id that it has ever issued. A wider id is possible, but the present one is the inode number and the operand of every request and of every released
handle, and those would stay unprotected. `KnownIssueIdentifierSkipTest` shows the case.
