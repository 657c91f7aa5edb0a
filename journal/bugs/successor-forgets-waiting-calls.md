# A successor let the calls that had waited in its predecessor reach a rerun

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `write` or `ftruncate` had waited in a daemon that was then replaced. It succeeded 10 to 30 ms after the truncation of a rerun, and changed the published output | The successor acknowledged the truncation's callback before the repeated upcall had reached its client | Such callbacks wait until the inherited changes, and those that the kernel had queued, have their replies |
| An `open` with `O_TRUNC` waited 19 s, and emptied the published rerun if its daemon was replaced in the last 3 s | The successor counted the wait from its own start | Each saved upcall ends with its arrival time. An earlier release neither writes nor reads it |

A callback waits at most 5 s for inherited changes, because one of them may be a truncation that waits for the callback's sender. By then the others have reached the client, whose fence covers them.

**Cost.** A clock read per upcall. After a takeover, an inherited change that stays blocked delays other clients' truncations of the mount's open files once, by up to 5 s.

**What remains.** A successor does not know of a wait in an earlier upcall of the same call.

**Tests.** `ChangeThatHasYetToReachASuccessorPrecedesATruncation`, `InheritedWritesPrecedeTheTruncationsThatWaitForThem`, `SuccessorCountsTheWaitOfAnInheritedOpen`.
