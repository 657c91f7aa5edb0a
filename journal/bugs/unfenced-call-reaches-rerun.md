# A call without a fence changed or published a rerun's output

**Found by** independent testers (models).

**Symptom.** An outage blocked a call of a job that had no file open, and the job was run again elsewhere. When the outage ended, a `rename` or `link` published half of the rerun's output, an `unlink` deleted it, and `O_TRUNC` or `truncate` zeroed its start.
`Client::write`, `set_attributes` and changes of extended attributes reached it too. The late request of a process that had died did the same.

**Cause.** Only an open file has a fence. A slow `open` resolved its path again, but accepted whatever it then found. A library's `rename` required the source that its own lookup had seen, but that lookup could be the request that waited.

**Fix.** Each such mutation carries the servers' time at the start of its call, and fails if the file was truncated to zero later. A call that is under 3 s old is then repeated without the condition, which a dead process cannot do.
An older one is repeated with a fresh estimate of that time, and its second refusal is final. The retry of a slow `open` compares the same time with the reply that gives it its fence.
A refused truncation to zero still succeeds if the file is empty, because the other one may be the change of a fence holder for which it has waited.
On a mount the call starts with its [first slow upcall](slow-open-uses-the-retry.md). In another PID namespace it starts with a slow lookup of its file, which a `rename` or an `unlink` finds by the directory and the name.
The step of an `unlink` returns the file's truncation time, and its plan compares that. Only another client's truncation fails it.

The servers refuse a directory's rename if that time is 3 s old. After any refusal of a slow rename, its client lists what it moves, and asks for the truncation time of each file that has changed since ([details](slow-directory-rename-publishes-rerun.md)).
A library job's directory rename also expires after 0.1 s instead of 2 s, and a living caller repeats it with a longer lifetime.
A library client without a `File` does not look its source up, so it gives that lifetime to any rename that follows no unfinished mutation in the partition.

| Option | Finding |
| --- | --- |
| Acquire a fence for the call | Three log entries, and the acquisition is then the request that waits. It also needs write permission, which the `link` of a finished output may lack |
| Compare with the change time that the client last saw | The client may never have seen the file, and an old truncation would fail each call that an outage blocks |
| Compare with the servers' time at the start | Chosen. It depends on their clocks, but an error there only moves the boundary between "before" and "during" the call |
| Ignore a truncation in the last 3 s of an `open`'s wait | Only if the file is still empty. Without that, a tester's lock file gave `EIO` on 2 of 3 mounts after a pause of the servers |
| Allow an eighth of the wait for the drift of clocks | A tester's rerun at 5 s of a 56 s outage was missed. The allowance is now at most 1 s |
| A short lifetime for every directory rename | Not built. Under overload, most moves would be refused once after their validation |

**Cost.** Counted, not measured: 9 bytes per mutation and step, a second log entry for a call that overlaps a truncation to zero, and a listing of the subtree for a directory rename that takes 3 s.
Of two mounts whose `O_TRUNC` of one file has waited 3 s, the later can get `EIO` if the earlier has already written to it.
Any truncation counts, also that of a heartbeat file below a renamed directory, and except for an `open` or an `unlink` one by the same mount (`KnownIssueOwnTruncationTest`).
Exempting the mount's own truncation from every call was tried and undone: an independent tester's (a model's) blocked `rename` then published a rerun on the same mount.
The servers' time stands still after one clock has been ahead. A call that has waited in its path walk can then fail for a truncation that preceded it (`KnownIssueStandingClockTest`).
So can any slow call on a file that a clock has stamped while it was ahead, because the file's times only rise. That is the likely cause of `mounts` seed 67000976 at 69046e8d.
Both stay, because a truncation before the call and one during it then get the same time, and accepting both would publish the rerun.

**What remains.** A call reaches the rerun if it waits under 3 s, waits in the kernel for a directory's lock or a stopped daemon, or begins after the truncation. A rerun that creates or resumes its file truncates nothing, so it is not noticed.
A creation has no condition. In another PID namespace only the lookup of the file itself counts, because nothing links that to the earlier ones (`KnownIssueBlockedCallTest`).
The late directory rename of a library client that has opened no `File` still publishes it if an earlier mutation of that client was in progress (`KnownIssueLateDirectoryRenameTest`).

In another PID namespace, the wait of a slow `stat` passes to the next unidentified change of that file within 3 s, which then gives a false `EIO` (`WaitOfAnUnidentifiedStatFailsTheNextChange`).
A second lookup of the file could end that wait. But the daemon gets the same upcalls if the change has waited itself and another process has looked the file up, and that change would then reach the rerun.

**Tests.** `TruncationGuardTest`, `OwnTruncationUnlinkTest`, `BlockedNameCallTest`, `UnidentifiedNameCallTest`, `RelativeUnlinkDoesNotRemoveThePublishedRerun`, `RelativeOpenDoesNotEmptyThePublishedRerun`, `LateDirectoryRenameTest`. The history checker permits the error only beside such a truncation (`verify/blocked_calls.h`).
The simulator's mount checker permits it only beside a truncation to zero of the call's file, or of one below its directory (planted bug `slow-open-is-refused`).

Together, the fixes from commit 3179a259 to e9f4f596 cost nothing measurable. Medians of four alternating runs of `DURATION=3 scripts/bench_mounts.sh`: `publish:1` 178 and 180 files/s, `publish:64` 1,400 and 1,390, `mix:64` 9,790 and 9,760 operations/s.
