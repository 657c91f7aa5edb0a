# A successor forgot the wait of an answered upcall

Found by an independent tester (a model).

**Symptom.** A call waited out an outage of 4 s in its path walk, and the daemon was replaced before the call's last upcall. The call then published, emptied or removed a rerun's output.
A writable `open` whose retry was slow at a takeover gave `ESTALE`.

**Cause.** The saved state had only the arrival times of unanswered upcalls. The start of an earlier upcall's wait, and the fact that the kernel had used its retry, were only in the daemon's memory.

**Fix.** `CallTimer` saves both, in two new record types that an earlier daemon ignores. Only a call with a slow upcall or `ESTALE` has a record. The last upcall of a call marks the wait instead of erasing it,
because a successor may run that upcall again. The duration of a takeover does not count as a gap between two upcalls.

**Still open.** The retry of an `open` or `truncate` from another PID namespace is recognized by `FileTable::stale_opens_`, which is not saved. A takeover during that retry restarts its wait, or gives `ESTALE` if the rest takes 3 s.
A saved copy was designed and not built: the retry erases its entry before its own wait, and an entry that stayed would be taken by another caller's `open`. A daemon of an earlier release saves no waits.

**Tests.** `SuccessorCountsTheWaitOfAnAnsweredLookup`, `SuccessorDoesNotFailTheSlowRetryOfAnOpen`, and the expected failure `SuccessorForgetsTheFirstAttemptOfAnOpen`.
