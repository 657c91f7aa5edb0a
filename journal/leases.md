# Grants and session leases in the servers

## Problem

Each path component was a quorum read, so every call by path passed through the root's event loop: `mix --paths` cost 11.2
requests per operation. Clients must cache, and a call that starts after an acknowledgement must still see that change.
[docs/leases.md](../docs/leases.md) describes the result. This entry records the decisions behind it.

## What each step gained

`tetherfs bench mix --files 20000 --threads 2 --seconds 5 --seed 1`, 64 clients, 3 servers of one event loop, 24 partitions.
One run each on a machine with a load average of 75, so only the counts mean much. The runs start with empty caches.

| | Requests per operation | Renewals among them | Acknowledgements among them |
| --- | --- | --- | --- |
| `--paths`, release 0.1.0 (an earlier run) | 11.2 | | |
| `--paths --no-cache`: several components per request | 4.28 | | |
| `--paths`: grants too | 0.98 | 0.07 | 0.01 |
| The same with 200 clients at 50 operations/s each | 1.10 | 0.16 | 0.01 |
| By handle, `--no-cache` | 1.07 | | |
| By handle | 0.70 | 0.00 | 0.01 |

`publish` through the library is the worst case. Another client reads each file once and its writer later deletes it, so no
grant is ever used and each deletion waits for a recall. Acknowledgements were 0.33 of its 1.44 requests per operation.

In a 3 s `perf` profile of the servers under `mix`, the functions of `metadata/leases/` and their containers and messages had
0.05% of the samples with `--no-cache`, and 5.4% with caching clients. Neither figure includes the allocations and the reads
of the store that they cause. About half of the second is the B-tree of grants.

## The cost of a recall

`tetherfs bench recall --clients N --rate R`, with R = 10 N, against 3 servers of 2 event loops on the same 32 cores. The targets
for 4,000 clients are 100 ms, and 500 ms with one of them frozen.

| Clients | Load average | Median change | Slowest change |
| --- | --- | --- | --- |
| 500 | 65 | 55 ms | 88 ms |
| 200, and a polling mount that is stopped for 270 of every 420 ms | 107 | 109 ms | 163 ms |
| 4,000 | 107 | 482 ms | 809 ms |

The last run misses the target, but it says little about the protocol: other work had saturated the machine, and the clients
reached only 32,000 of the 40,000 calls a second.

## Decisions

None of the rejected options below was built, so they have reasons and no numbers.

**A session per partition, not per server.** One renewal for all partitions of a server would have to visit several event
loops, and the partitions of one path are seldom on one of 60 servers. The price is the renewals above.

**Every response carries all unacknowledged recalls.** The first idea was to stop renewing a lease while a recall is
unacknowledged. That makes a busy client lapse because of a single lost message. If the renewal and the recall are one message,
the client cannot use one without applying the other. A writer then waits only for the deadline that the holder had at the
recall, and resuming after a lapse needs no message of its own.

**An item is 16 bytes.** A name is identified by its cookie, which clients can compute. A file has one item, because every use
of its permissions or content also needs its size and times. That removed the rule that a write which clears setuid must recall
the permissions.

**A release names a sequence number.** A client lists the grants that it has dropped in its mutation. Retries and late
duplicates of that request can arrive after the client has been granted the item again, and would end the new grant silently.
The leader therefore honors a release only for grants that the client had seen. `RELEASE_IGNORES_SEQUENCE` in the model shows it.

**Pipelined renames onto one name.** If a command had to name every object that it changes, then of n concurrent renames onto
one name only the first would find the object that it had recalled, and n renames would cost about n²/2 log entries. Instead, a
file with one link gets no grant while a change of its name is pending. Whatever gave it that name has recalled it, so a command
may replace it without having seen it. 100 such renames take 100 entries. Directories and files with several links are checked,
and after three failed checks the mutation locks its entries.

**A mutation that is expected to fail recalls nothing.** Otherwise each `mkdir -p` of an existing path would recall its
components from every client. Its command says so, and is repeated if it would succeed after all.

**A transfer hands over no grants.** They can take 50 MB. The old leader closes its sessions while it still serves, which
normally takes one round trip, and its successor then need not wait. Clients refill as after a failover.

**No cost without caching clients.** A leader without sessions lists no items and only counts its commands in flight. The first
session gets no grant until that count is zero.

**Eviction sends no notification.** An acknowledgement for each evicted grant would double the requests of a full server. The
recall travels in the holder's next response, and is sent by itself only if a writer comes to wait for it.

**A busy item needs two recalls.** With a penalty after the first, one `chmod` of an ancestor would send all clients to its
leader for a second.

## Wrong guesses

| Guess | What happened | Now |
| --- | --- | --- |
| Equal shares of the budget suit the leaders of an event loop | With 80 leaders per loop, one project's partition had 13,000 grants while the others had none. `mix --paths` with 25 clients took 1.63 requests per operation | One budget, and the largest table evicts: 1.22 |
| An acknowledgement can release an item up to the acknowledged sequence number, as a release does | One response can carry the recall of an item and a new grant of it. Its acknowledgement then erased the new grant, and the next change recalled nothing | It releases only up to the recall's own number |
| Only mutations and transactions change attributes | Found in review: background trimming after a truncation lowers `allocated_bytes` | A file with dead extents gets no grant |

The model had the second rule right and the code did not. Forty simulator seeds passed with that bug. The random unit test,
which compares every usable grant with the store twice per millisecond, found it in 11 ms.

## What the tests catch

| Defect | Caught by |
| --- | --- |
| `no-recall` | 54 of 60 simulator seeds. Another never ended: the client's search for lost writes followed a cycle of stale listings. It now lists each directory once |
| `no-lease-wait` | 1 of 60 seeds at first, and still 1 of 60 with a fault that kills the leader of a polled entry. The workload's entries change too often to stay granted. With a new name, 7 of 45 |
| Granting a file whose name has a pending change; not checking the objects of a command | At first no unit test of leases, not even the random one. Now `PipelinedRenameLeavesNoGrantOnAnObjectThatItDidNotExpect` |
