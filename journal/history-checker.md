# The history checker and fsck

## Problem

The simulator and the cluster tests must decide whether thousands of concurrent calls have an order
that a sequential POSIX tree explains. Three things make that harder than checking a register:

- A rename ties any two directories together, so the history cannot be split by key.
- A mutation of unknown outcome stays pending for ever, and each one doubles the possible states.
- The server chooses the ids, and the id from a create of unknown outcome appears only in later reads.

## The model

`src/verify/model` was written from POSIX, the behaviour of Linux and `client.h`, without reading the
server's rules. A step yields a *set* of errors, because POSIX does not order them. Lookups take two
steps and `lookup_path` one per component.

| Question | Rejected, not built | Chosen |
| --- | --- | --- |
| The id from a create of unknown outcome | Branch over all unclaimed ids at the create. A wrong guess shows only when the id is next seen, far later | A placeholder, bound by the first result that shows it |
| Collection of an orphan | A background operation that is always pending | A `kStale` result through a descriptor marks the orphan |
| Cookies | Recompute the server's keyed hash | Learn them from the listings, and require each page to hold exactly its range |

The first version let the second step of a lookup return `kStale`. That would have accepted the very
error that replacing a file must never cause. The client looks the name up again, so the model now
refuses it.

The model has not been compared with a kernel file system. Its evidence is its unit tests and its
agreement with the server on 1,000 simulator seeds (832,799 operations).

## The search

The base is a depth-first search with undo and memoization on an incremental hash. It always works
on the *target*, the unfinished operation that returned first. Reads and failures are finished as
soon as they fit. A successful mutation that happens to change nothing is not: a `chmod` to the
current mode may belong after a concurrent one. Four additions were measured:

- **Windows and slack.** Plain backtracking tries every subset of the unknown mutations at a dead end
  before it revises an earlier choice. Instead, several searches share the steps equally. Each revises
  the last 0, 4, 16, ... moves and may apply 0, 1, 2, ... more unknown mutations than those moves did.
  Only a search with neither limit can report a violation.
- **Conflict components.** Only operations whose footprints reach the target's are tried before it.
- **Delay pruning.** An order is dropped if one of its moves could have waited until after the target.
- **Retirement.** The hash omits content and orphans that no later operation mentions.

The histories come from `tests/unit/verify/history_generator.cpp`: 5,000 operations, 8 clients, 4
names. Half of the unknown mutations are never applied. The limit was 5 million steps. Each cell has
the number of decided histories and the median steps. Times are left out because the machine was
overloaded; a step took 0.6 to 1.7 µs in an earlier, quieter run.

| Variant | Legal, 0 unknown | Legal, 54 | Legal, 137 | Legal, 548 | Violation at the end, 0 | Violation, 16 |
| --- | --- | --- | --- | --- | --- | --- |
| All four | 20/20, 6,544 | 20/20, 9,650 | 20/20, 33,415 | 10/20 | 10/10, 43,657 | 10/10, 431,577 |
| No windows or slack | 20/20, 6,182 | 20/20, 15,171 | 5/20 | 0/20 | 10/10, 10,818 | 10/10, 39,908 |
| No components | 20/20, 6,727 | 20/20, 14,227 | 20/20, 45,830 | 6/20 | 10/10, 58,596 | 6/10, 3,686,469 |
| No delay pruning | 20/20, 6,544 | 20/20, 9,687 | 20/20, 33,430 | 9/20 | 10/10, 45,179 | 9/10, 1,160,724 |
| No retirement | 20/20, 6,544 | 20/20, 9,650 | 20/20, 33,415 | 7/20 | 10/10, 44,817 | 10/10, 471,160 |

Windows and slack are a trade: proving a violation costs 4 to 11 times more, and legal histories with
many unknown outcomes become decidable. They stay, because a correct system must never fail its tests
for lack of steps. Retirement was expected to matter most for violations and saved only 3 to 8% there.

With all four, a legal history with up to 137 unknown outcomes took 9 to 21 ms (median) and at most
83 ms. With 16 clients and 137 unknown outcomes, 1 of 20 exceeded the limit. With 55 unknown outcomes,
none of 5 violations was proved within it. Those results are `kBudgetExhausted`, which fails a test
and still names the operation that no order explained.

Each reduction could hide a valid order and so report a false violation. A unit test therefore compares
the verdicts with those of an unreduced search on 1,000 small histories, legal and illegal.

One assumption remains: an id in a call's arguments was returned by an earlier call or is never issued.

## fsck

| Option | Memory | Under load |
| --- | --- | --- |
| Load every record and join (not built) | Proportional to the files | False defects |
| A lookup per entry (not built) | Small | Correct, but one request per file |
| Sums of hashes in 262,144 buckets, then confirm (chosen) | 4 MiB, the directories, and a bounded set of suspects | Correct; three scans |

Each fact that is stored twice adds its hash once and subtracts it once, so an idle, consistent tree
costs one scan. A second scan names the suspects in the buckets with a remainder.

Comparing the scanned change time with a later read does not confirm a suspect, because its links may
be on another page than its record. A third scan therefore runs between two linearizable reads of the
change time. Even that scan can miss a committed transaction that a directory's partition has not yet
applied, so each name is also looked up. A suspect that changes is counted and not judged: a defect in
an object that never stops changing needs a quiet moment to be reported.

The first cluster test waited for ten runs that skipped a changed object, and timed out: a small tree
is scanned too quickly for one object to look wrong in two scans. Its replacement moves entries in a
directory of several pages (4 of 30 runs skipped an object), and a mock covers confirmation
deterministically.

That replacement passed even if no scan met a change. The report now counts its scans, and each load
test needs five runs whose records disagreed, then a single-scan run at rest.

### File data

| Question | Rejected, not built | Chosen |
| --- | --- | --- |
| Is each referenced chunk listed? | Scan the chunk groups into the buckets. Every uncollected chunk would cost two more scans, and a chunk's length cannot cancel against several slices of it | Look up the chunks of each page in batches. A miss counts only if the file still references the chunk afterwards, so even a busy file is judged |
| Compaction between two pages keeps the change time | A content version in the object's record, which compaction would have to write | An extent's log index is above the applied index of the page that held its object. Trimming shows in the allocated bytes |

Without that comparison of indexes the mock reports a false defect. The simulator did not in 30 seeds,
even with pages of 2 cells, so the mock is its test.
