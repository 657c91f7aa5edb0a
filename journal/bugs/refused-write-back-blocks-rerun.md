# A refused write-back made an intact rerun unpublishable

A recorded cost of [an earlier fix](refused-write-back-published.md).

**Symptom.** A job's write-back was blocked by an outage. Its rerun truncated and wrote the file, and could not rename it after the outage.

**Cause.** The report of the loss had the time of the refusal, which follows the truncation.

**Fix.** It has the time at which the write-back arrived, which follows its stores. That time is computed back from the refusal with a drift
margin of 10%, so a step of the servers' clocks hides no loss. Write-backs that are dropped afterwards are reported with their own time.

**Open.** A write that is accepted after the truncation, or a write-back that starts after it, still blocks the rerun
(`RefusedWriteAfterTheTruncationBlocksTheRerun`). Those bytes are lost from the new content, and the job cannot be told from a writer of a
shared output. Ignoring that loss could publish an incomplete file. Making each write wait behind an overdue one would block a script that
logs to the mount while it restarts the servers. Neither was implemented.

**Test.** `WriteBackThatPrecedesTheTruncationDoesNotBlockTheRerun`. `StoresThatAreDroppedAfterARefusedWriteBackBlockPublication` and
`ClockStepDoesNotDateAWriteBackBeforeTheTruncation` cover the losses that must count.

**Cost.** Not measured: one clock read per write.
