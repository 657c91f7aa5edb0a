# A slow directory rename published a rerun that began late in its wait

**Found by** an independent tester (a model).

**Symptom.** The rename of a job's directory waited 10 s for a paused writer of a log below it, or for the partition of a subdirectory. A rerun truncated the output after 8 s, and the rename published half of it.
A blocked `RENAME_EXCHANGE` did the same if the output was its second operand.

**Cause.** The leader refused the rename after 3 s, in the middle of its barrier. The client [checked the files](unfenced-call-reaches-rerun.md) once, and sent the rename without a condition, so the rest of the wait was not covered.
The step that moves an exchange's target had no truncation time.

**Fix.** The leader refuses the rename only when its barrier has ended. The next request carries the time at which the check began, so a wait in the check or in that request causes a second check. The third request has no condition.
Both steps of an exchange carry the time.

Repeating until one round takes under 3 s was not built. Each request starts a new barrier, so a large subtree or a writer that is always slow would starve the rename.

**Cost.** Counted, not measured: a directory rename whose barrier always takes over 3 s runs three barriers and two listings of its subtree, instead of one of each.

**What remains.** A rerun that begins during the second check or the third request is published. That needs three waits of 3 s in one call (`KnownIssueSlowBarrierTest`).

**Tests.** `SlowBarrierTest`, and `TruncationGuardTest` with `exchange`.
