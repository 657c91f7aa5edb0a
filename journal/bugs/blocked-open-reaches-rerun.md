# A blocked `open` or `truncate` reached the published output of a rerun

**Found by** an independent tester (a model), as three faults of the fences.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An `open` with `O_TRUNC`, or a `truncate`, waited in a cut-off mount and then emptied the published file | The kernel sends that `SETATTR` without a descriptor, so it named no fence | It names the fence of its `open`, or acquires one first |
| A writable `open` waited out an outage, and the old job wrote into the published file | The 3 s counted from after the first waits, the attributes for the comparison came from after them too, and only a rename of the file itself counted as a publication | The time counts from the start of the thread's `LOOKUP`. Any truncation to zero then gives `ESTALE`, unless an earlier refused `open` has seen it before this one began |
| Two truncations to zero waited 60 s for each other, and a connected mount was revoked | A page fill waited for the registration that its mount's truncation carried, and the callback waited for that fill without a limit | While a truncation to zero runs, its limit covers every change |

A review of that fix found two more waits before the timer: at an inner component of the path, and in the creation or path walk of the C API. The time now counts from the first `LOOKUP` of a chain in which each is
in the directory that the previous one found, and from the start of the C API's call. An existing file then gives `ESTALE` without any truncation too, because the rerun may have created it (`PathWalkThatAnOutageBlocksDoesNotReachThePublishedRerun`).

By reading, the tester also found that `fchmod` and `futimens` named no fence. They now name the one that their mount holds (`BlockedAttributeChangeDoesNotReachTheRerun`). Changes of extended attributes still name none.

**Cost.** A `truncate` by name takes two more log entries. A writable `open` of over 3 s is repeated once.

A job whose repeated `open` finds the name of a rerun that is still writing opens that file. It cannot be told from a job that starts at that time.

**Tests.** `TruncationByName...`, `OpenThatWaitsThroughTheRenameOfItsDirectoryIsStaleOnce`, `OpenWhoseLookupHasPrecededALongWaitIsStale` and `CrossedTruncationsWithPageFillsRevokeNobody` in `WriterFenceTest`.
