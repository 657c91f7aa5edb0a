# What an open file costs

## The problem

4,000 mounts on 60 servers took 44 s to open 2 million random files of 320 projects ([run](main-job-runs.md#what-gives-way-next)). An `open` cost 4.7 requests, and 0.4 of those failed.
The open files then sent 13,000 reports a second, and a server had 8,712 connections.

One machine shows the same requests: 3 servers, 48 partitions, and 320 projects of 160 files. The counts are those of the servers, from one run each.

| Requests per `open` | All | `lookup` | `watch_sizes` | `update_lease` | `get_attributes` |
| --- | --- | --- | --- | --- | --- |
| 4 mounts open 500 files each, 50 a second: before | 4.09 | 1.55 | 1.00 | 0.95 | 0.57 |
| After | 1.74 | 1.50 | 0.01 | 0.13 | 0.09 |
| One mount opens 50,000 files in 8 processes: before | 1.98 | 1.01 | 0.96 | 0 | 0.01 |
| After | 1.01 | 1.01 | 0 | 0 | 0 |

The watch of the lookup removes the third column, and the prefetch of the path the last two. Half a lookup remains for the first use of each project's name in the top directory.

## The watch

| Option | Verdict |
| --- | --- |
| A new watch starts idle | It weakens what `sendfile` and mappings see after an `open` |
| A longer deferral, so that polls share registrations | A mount that visits each partition once a second has nothing to share. The registration also gets less of the lease to arrive in |
| Heartbeats carry the registrations | The grant's lease ends a second before the heartbeat arrives |
| Every lookup starts a watch | A `stat` or a brief `open` would then need a request to end it |
| Lookups start one after three long watches in a row | Chosen. A wrong prediction costs one poll, and turns it off |

The leader chooses the id. With the client's id, a delayed duplicate of the lookup could attach that id to another file in a later term. A change may reach the client before the reply that names the id.
The client ends such an unknown watch, and then adopts none that it had requested earlier in that partition. A lookup without an answer can leave a watch behind, until its file next changes.

## The path

The kernel sends one name at a time, so a lapsed lease cost a renewal before the lookup that would have renewed it. The daemon now reads the path from the caller, and only on a miss.
Answering from a lapsed cache and validating at the last name was rejected: the kernel may use the earlier answers for a `stat`.

A relay shares a reply only among equal queries, so a hot partition gets one name per lookup. Otherwise each `open` would reach the leader of the top directory.
At first a writable `open` prefetched too. `PathWalkThatAnOutageBlocksDoesNotReachThePublishedRerun` then failed, because it discards the lookup of one inner name. Only calls that change nothing prefetch now.

## Why requests failed

This is reasoning from the code. The run's summary has no counters of the relays.

Each mount returned to each partition within seconds, so many partitions counted as hot. Each of 60 relays then renewed each of them 20 times a second: up to 288,000 requests a second beside 45,000 opens.
Each lookup also passed a relay's window, which shrinks when renewals are slow. Two changes address that.

- A lookup that starts a watch counts towards a hot partition only if 128 clients cache its file.
- An event loop that renews over two partitions sends two renewals per use. With that budget for every partition, the tests of a lone client's resumption needed twice the requests.

That did not suffice. On 12 servers, 800 mounts opened files with under 2 requests each and no error, but 40 large mounts did not finish their 50,000 in 90 s. Earlier stages had made the partitions hot,
and those 40 kept them so. Relays forwarded almost every lookup, with 0.1 hits per open, and the busiest took 8.7 ms for one.
A client now leaves its relay for a partition in which its lookups keep reaching the leader. If the same mounts are always first to open shared files, up to 128 of them do so too. A count over all partitions was rejected: the small mounts would then all use the top directory's leader directly.

## Reports

| Option | Verdict |
| --- | --- |
| The leader counts a watch as a report | A new leader has no watches |
| Heartbeats carry the ids | No request, but each failover still costs each file |
| The leader lists its orphans to all clients | It grows with the clients times the removals |
| A watch reports the loss of the last name, and only such files are reported | Chosen. A confirmation that a file has a name protects it for as long as a report |

A new leader now also announces the removal of each older file. A client that has been told of 65,536 files registers its watches again, which ends the announcements.

## Other changes

| Change | Evidence |
| --- | --- |
| Optional connections stop at 5,120 inbound ones | The known parts of the 8,712 are 4,000 shared, 2,048 optional, 1,000 of servers and 512 for chunks. The other 1,150 are not explained. The limit removes about 1,200 with 4,000 mounts, and 1,900 with 10,000 |
| A round of the size poll examines only touched and writable files, and 1,000 others | With 50,000 open files, that scan was 96% of the idle daemon's CPU time |
| A heartbeat that its relay holds causes no ping for 500 ms | It had caused one per 100 ms, and a timer each 50 ms. An idle client now notices a paused relay after 0.7 s instead of 0.2 s |
| The release of a fence waits while its mount is busy, up to 3 s | Under load the rename waits for its lookups and for the kernel's rename lock. A timeout from the measured latency would miss the second. A truncation calls the holder back, and so does not wait. A host that dies holds more fences, each of which delays a truncation |

On the loaded machine, a lock beside 50,000 open files took 7.0 ms and 3 requests, against 5.9 ms beside none. An append beside 100 idle mounts took 4.4 ms, against 3.3 ms.

## The servers' CPU time under a sparse load

Heartbeats were suspected of the [fifth more](main-job-runs.md#one-machine) than at 7d169ffa. They are 0.5% of the requests. What has grown is the peer batches per log entry, because a server that is not busy commits at once and sends to its spare members.
Two alternating runs of `mix` on 40 mounts at 1,500 operations/s, on the loaded machine, are too noisy to attribute the CPU time.

| Build | Peer batches per entry | Server CPU per operation, µs |
| --- | --- | --- |
| 7d169ffa | 1.2; 1.1 | 529; 436 |
| Now | 1.6; 2.6 | 479; 508 |
| Now, without the spare members | 1.5; 1.8 | 473; 452 |

## The collapse of the polls

4,000 mounts on 60 servers opened the same 1,000 files of 320 projects. None finished in 45 s, and the cluster did not recover when the opens ended.

| Per second | Same files, during the opens | After them | After 500 other opens per mount were attempted |
| --- | --- | --- | --- |
| `watch_sizes` | 63,500 | 69,600 | 253,000 |
| `unavailable` and `not the leader` | 46,000 | 73,500 | 193,000 |
| Leadership transfers | 8 | 2 | 17 |

The first guess was the poll of each unconfirmed partition every 3 s, which allows 430,000 a second. But the errors were about as many as the polls, and a server had up to four times the average.
The router repeated a failed poll at all three replicas every 19 ms, and the client restarted it after each timeout. One partition without a leader could thus attract 600,000 requests a second from mounts that did nothing.
No counter separates the two kinds, so both now have a [budget](../docs/sessions.md#overload).

The second guess was that most servers were slow. In each 10 s of the first two minutes, only 2 to 9 logged a slow loop. The nine with the most such lines had the consecutive numbers 29 to 37, and one of them lost 2.4 cores to steal.
A rule that needs many slow servers would not have applied. The rule now looks at the group's own members, and at whether the group has just been passed on.

These counts are from `PollBudgetTest`, in virtual time: one mount watches a file in each of 96 partitions on 6 servers.

| Fault | Before | After | Changes that apply |
| --- | --- | --- | --- |
| 4 servers are down: polls a second | 3,262 | 3.5 | One round per poll, and both budgets |
| Polls and reports are lost: polls a second | 32 | 4.4 | Both budgets |
| 4 servers are down: attempts of one query in 20 s | 671 | 122 | A delay that grows with the outage, by a sixteenth of it and up to 200 ms |

| Option | Verdict |
| --- | --- |
| A longer backoff in the router | It still grows with the failing partitions, and cannot tell whether a caller waits |
| One fixed rate for all polls | A failover of many partitions would take minutes, and a mount behind a cut relay would lose its active watches. So a retry that succeeds, and a poll that is answered fast, return their token |
| No transfer while another member is slow | Two starved neighbours would keep their groups for ever. They wait for 60 s instead |
| A budget for the first registration after an election | It would lengthen the time in which a change does not wait for a mount that uses the file |

A failed poll used to last 2 s. The acknowledgement of a recall, and the discarding of ended watches, relied on that, and now check the time.

## A design in which a leader's work does not grow with the mounts

This is not built. The budgets bound the retries, but a leader still handles one registration per mount and file, one more per mount after each election, and one row per mount in each report:
1.3 million rows a second in this run. The relay should hold the watches, as it holds the grants.

| Part | Design |
| --- | --- |
| Registration | A mount sends its updates for all partitions to its relay, in one request at a time. The relay keeps the mounts of each file, and one watch of that file at the leader, which is active if any of theirs is. A second mount's registration of an active file is answered locally, with the relay's version. So is a lookup that hits, which then starts a watch too |
| Batches | A relay has one request in progress per server, with the updates of all partitions that it leads. Under overload the batches grow, and the queue is in the relay, where a start and an end cancel out |
| A change | The leader notifies each relay that watches the file. The relay notifies its mounts, and acknowledges once all active ones have, or have been dropped after 2 s. The leader drops a relay after 3 s. The writer's own mount is excluded by its id in the notification |
| Liveness | The relay times out its mounts. A report names the relay once per partition. A mount's heartbeat names no partition, only the relay's epoch and the number of the last change received |
| Validity | A relay answers locally only while the leader's last confirmation is younger than the leader's timeout for it, less the clock margin. Its reply to a heartbeat lists the partitions for which that fails |
| An election | Each relay inherits its watches and keeps the cursor. It registers the recently used ones in one batch: 60 requests instead of 4,000 |
| A relay fails | Its 67 mounts register their recently used watches with other relays, and inherit the rest with the cursors of their last heartbeat. A change waits up to 3 s for the dead relay, which it does not today. That is the main cost |
| Keys limited to projects | The relay checks the scope against the project in the leader's reply, as for cached items |

With 1,000 shared files, a leader of three of them would keep 180 watches instead of 12,000. Files that one mount alone has open still cost a watch each, but no request of their own.
Extend `specs/watches.pml` with the relay first. The hard cases are a local answer that races with a change, and a mount that changes its relay during one.
The first step needs no state in the relay and no new proof: carry the existing polls in one batch per mount and one per pair of servers. It removes the requests and the direct connections, but not the rows.

## What remains

- The writers' polls of unconfirmed partitions, and a relay's search for a leader, still retry every 19 ms without a budget. Neither showed in the run above.
- A lock polls every unconfirmed partition of its mount at once.
- When all mounts open the same files, each mount's first query of each partition still reaches the leader, because only a response says that a partition is hot. A hit in a relay starts no watch, so a poll follows it.
- Sealed files and directories have no watch, and are still reported.
- A heartbeat still lists each partition with a watch.
- The daemon needs 6 KiB per open file.
