# Contention for one name or one lock

## Thousands of renames onto one name

With 4,000 writers that rename from other partitions onto one name, the rate collapsed and servers held elections.
`bench rename-over --clients 200 --in-flight 4000` reproduces it: at 1e70493, on a loaded machine, 8 renames/s, 127 elections
and 3,839 unknown outcomes, against 185 renames/s with 200 writers.

Each release of the entry's lock examined every waiter, and each examination searched the claims for an older one. Retries keep their
age but join at the end of the list, so both loops ran to their full length.

| Option | Result |
| --- | --- |
| Order the claims of each lock by age, and examine only the oldest queued prepare | Chosen. Readers are kept in a second list, because all of them proceed when the intent ends |
| Refuse prepares beyond a queue length | Not built: the refused writers would poll, and the order of age would be lost |

A second form of the fault needs no queue. If the moved file is in a third partition, the rename requests two locks at once, so
wait-die restarts it instead of letting it wait, and thousands of writers poll every 32 ms with one logged intent each. An attempt
that was restarted by a lock now requests that lock alone first. `RenamesOntoOneNameTest` bounds the work of both forms by counting.

| Idle 4-core machine, 3 servers of one event loop | 200 writers, renames/s | 4,000 writers | Elections |
| --- | --- | --- | --- |
| First | 289 | 279 | 0 |
| Second | 410 | 357 | 0 |
| Third | 90 | 141 | 0 |

The rate itself is four consensus rounds per rename, all under the entry's lock: prepare the entry, prepare the replaced file, commit,
resolve. So 4,000 writers wait 11 to 28 s each, which is close to the library's default timeout of 30 s.

## A client that exits with 200,000 locks

One command erased every lock of an expired lease, which stopped the event loop of all three replicas at the same time.

| Option | Result |
| --- | --- |
| Release the locks in batches, and end the lease with the last | Not built: the client could still write under a lock that another client has already taken |
| End the lease first, and release in batches | Not built: safe, but an observer could see half of the locks released |
| End the lease first, treat its cells as unlocked, and erase them in batches of 256 | Chosen |

A lock cell does not record its lease. The client therefore cannot start a new lease until the old cells are gone; its request is
repeated until then. The lease's record keeps the last erased column, so a new leader continues, and no batch scans the tombstones
of the earlier ones.

With 200,000 locks in one partition of an idle 4-core machine, the longest stall of other clients fell from 2,091 ms to 28 ms, and
leader changes from 53 to 1 (one run each). An orderly exit had the same kind of fault: `release_all_locks` started all unlocks at
once and did not finish in 30 s. It now sends 256 at a time to each partition.

A forced recovery still erased every lock of every client in its one command. Marking each lease as ended would have written a cell
per client. The command now writes one header field, `min_lease`: lease numbers only grow, so every lower one has ended, and the
leader erases the cells as after an expiry. Below feature version 3 the command is unchanged, since released replicas apply it too.

## A thousand waiters for one file lock

A release woke every waiter, and each then logged an attempt. The leader now wakes, in order of arrival, only waiters that can hold
their locks together. It reserves nothing, so a waiter that has gone away costs 20 ms, after which the next one is woken. Granting
the lock in the releasing command would save two round trips, but needs a replicated queue and a way to cancel; it was not built.

`bench lock-handoff`, handoffs/s, one run on each of three idle 8-core machines:

| | 10 clients | 1,000 clients | Ratio |
| --- | --- | --- | --- |
| 1e70493 | 296; 801; 562 | 13; 21; 13 | 2 to 5% |
| Chosen | 144; 735; 593 | 98; 614; 542 | 68%; 84%; 91% |

On the first machine the rate with 10 clients halved. A likely reason is that the former holder used to win its own lock back: the
longest wait fell from 2.6 s to 0.6 s.
