# The library workload of the black-box test

## Problem

An hour of calls on real servers must be checked against every promise, in bounded memory, and the search for a linearization must always
decide. The [history checker](history-checker.md) fails at several hundred unknown outcomes, and its model deliberately leaves some promises open.

## What the model does not check

| The model | Checker that closes the gap |
| --- | --- |
| Lets an orphan be collected at any time | `open-orphans` |
| Lets a lock expire at any time | `locks` |
| Ignores timestamps | `timestamps` |
| Ignores buffered writes and `lookup_entries` | `publication` |
| Accepts an unknown outcome from any mutation | `exactly-once` |
| Accepts a current answer from an isolated server | `minority-refusal` |
| Ignores a listing that says that it is no snapshot | `snapshot-listing` |

The audit also found [one rule that was too weak](bugs/summary-library.md). `kNoSpace` is still accepted from any create, and counted.

## Rounds

| Question | Rejected, not built | Chosen |
| --- | --- | --- |
| The length of a history | One history that is checked in windows. Unknown outcomes never end, so no window has a known initial state | 600 operations in a new directory |
| A call that a fault blocks | Wait for it before the next round. The load would stop exactly during faults | The other workers go on, and the last to leave a round checks it |
| Unknown outcomes | No timeouts. `kUnavailable` and late mutations would go untested | Short timeouts until a round has 6 unknown outcomes |
| Durability and old handles | Keep old rounds and check them again | Tables in which each level is replaced half as often as the one before, so items of all ages remain |

Of 1,763 rounds under kills and pauses, the median search took 1,237 steps, the 99th percentile 30,062 and the longest 258,770. The limit is 100
million. No round was undecided, but nothing proves that none can be.

## Wrong guesses

- One tree gave 1,934 operations in 15 s, because each call waits for a sync. There are now four.
- A fixed 100 requests per second and server for `minority-refusal` were 115,974 requests in one run, of which 1,268 met an isolated server. The
  rate is now a tenth outside of isolation. The recorded rounds gained nothing measurable: their latency came from an overloaded machine.
- Two checkers weakened themselves over time. A file stamped by a clock hours ahead excused every later output, and a `File` with a lost write
  failed every later increment. Both files are now replaced.

## Runs

All had their data on tmpfs, and a load average of 80 to 140 on 32 cores. The test process stayed near 80 MB. Counts are of recorded operations.

| Servers, replicas | Faults | Checkers | Seconds | Operations | Conflicting | Cross-partition mutations | Unknown outcomes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5, 3 | All | All | 1,200 | 132,322 | 60,319 | 19,938 | 572 |
| 5, 5 | All | All | 900 | 198,503 | 91,131 | 28,313 | 781 |
| 5, 3 | Kills and pauses, without the proxy | All | 1,200 | 1,606,018 | 761,394 | 224,554 | 5,787 |
| 5, 3 | The same | `linearizability` | 600 | 1,178,386 | 752,375 | 104,787 | 5,999 |

None had a violation. The second and fourth ran after the last fix. In the second, 59% of the operations overlapped a fault. The proxy's single
thread and extra hops cost a factor of about ten under this load, so use `--config` for the densest histories.
