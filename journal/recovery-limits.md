# Cases that can be neither right nor an error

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
| Wait for a server that stayed up, or for the operator | In run A nobody stayed up, so every power loss that one machine does not survive needs a command |
| Start unaided only after a short outage, and delay `force-recovery` for as long | Run A may last as long as B. The rule would also rest on wall clocks |
| Fence the lost servers | This is the operator's step: delete their data |

None of these trades speed. Each gives up the promise that a majority serves, or needs a party that run B does not have.

The third way was built on the [trust lease](bugs/cut-off-server-accepts-revoked-key.md): a server got its first lease only once every server, or one with a lease, had answered. All three servers were then killed, and two restarted, without any recovery.
`fs ls` got no answer in 12 s, until the third server started. Without the change it answered. So the loss of one machine in a power failure stopped the cluster, and the change was not kept.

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

## A rollback of a whole machine

Servers 1, 2 and 3 hold a group. Server 3 stops. Server 2 is then snapshotted, with every disk. In both runs, 2 and 3 later start while 1 is down, and a new client calls them.

| Run | After the snapshot |
| --- | --- |
| A | Servers 1 and 2 lose power |
| B | Servers 1 and 2 acknowledge a change, and lose power. Server 2 returns to the snapshot |

Servers 2 and 3 have the same disks and messages, and the outage can be equally long. In A they are an intact majority and must serve, so in B they serve without the change. Writing to every replica before the
acknowledgement would avoid that, but server 3 is down, and a majority must accept changes. Run B has two faults among three servers. [A record on another disk](bugs/block-level-rollback-undetected.md) covers the rollbacks that spare the config's disk. `KnownIssueRollbackTest` shows the rest.

## A lost catalog

A stripe with 4 parity fragments survives the loss of four servers, but its catalog has three replicas by default. Rebuilding the catalog from headers in the fragments would restore no file, however slowly it ran:
the extents that name the chunks are in a partition, which has as many replicas on as few servers. The promise for both is a minority of their replicas. With one replica left, `force-recovery` finds every stripe, and `configure --replicas` raises the count. `KnownIssueLostCatalogTest` shows the case.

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

A random step before each serial keeps the width. With steps of up to 2^16, a lost id still returns with a probability of 1 in 32,768, and a partition that creates 1,000 objects per second uses up its serials in 100 days.
A hypervisor's generation id is an input outside the model, but only some provide it, and a checkpoint of the process has none. Neither was built.

## A replaced file that was freed

Partition P is backed up. A job then writes `out.tmp` in P and renames it over `out`, whose file is in partition Q. Time T passes, P is
lost, and it returns to the backup. The new content was only in P's lost log, so `out` can only get the old file.

| Run | After T |
| --- | --- |
| A | Nothing happens |
| B | P returns to the backup |

Until T, Q has the same inputs in both runs, because a backup is a copy of a disk that no server notices. In A it must free the old file at some
time, or replacing files would fill every disk. With a later T, B then has neither version. `force-recovery` leaves the name absent and prints it, so a
pipeline repeats its job. [Until the file is freed](bugs/undone-replacing-rename.md), the name gets it back.

## Revocations that a server has not seen

Server 1 is cut off from all others. A client with key K connects to it.

| Run | Before that |
| --- | --- |
| A | The other servers are destroyed |
| B | The other servers revoke K |

In A, server 1 must accept an admin's K, or nobody could run `status` and `force-recovery`. (A client's key [needs a lease](bugs/cut-off-server-accepts-revoked-key.md).) It has the same disk and messages in B. A key that
expires unless the control group renews it would fail A instead. In B the holder of K gets only the map, the status and chunks whose ids it
already has, because everything else needs a majority. `key revoke` names each server that has not confirmed it.

The same holds if every disk and every `server.backup` returns to a time before the revocation: all servers then equal those of a run without it.
That run may also not have added a server, so its id is issued again. Another copy of the revocations only moves the argument to the restore of that
copy. `KnownIssueMissedRevocationTest`, `KnownIssueRevocationTest` and `KnownIssueRestoreTest` show the cases.
