# A refused write-back did not block publication

Found by an independent tester (a model).

**Symptom.** After a pause longer than the lock lease, `rename` published a file of zeros whose mapped stores had been
discarded. No call failed.

**Cause.** The library refused a write under a lease that it knew to be expired, and recorded no loss. That is right for
`write`, whose caller gets the error, but the kernel drops the pages of a failed write-back.

**Fix.** A failed write from an external cache counts as lost. These are all the paths that discard accepted bytes:

| Path | Handling |
| --- | --- |
| An upload or commit fails | All later blocks are discarded, and the loss is recorded |
| A write-back is refused or times out | Recorded, since this fix |
| A write is lost while a truncation to zero is in progress | The truncation cleared that record, and now keeps it |
| The mount drops stores itself | `record_lost_write` |
| A killed writer's file changes first | Recorded; see killed-writer-overwrites-rerun.md |
| The daemon's shutdown times out | Exit status 1 |
| The client is killed or destroyed | Not recorded. The file has a prefix of its blocks |

[Other clients](lost-write-published.md) learn of a loss from the file.

**Test.** `WriteBackThatIsRefusedAfterTheExpiryBlocksPublication`, `WriteBackThatTimesOutBlocksPublication`,
`TruncationKeepsTheErrorOfAWriteThatIsLostMeanwhile`.

**Cost.** None.
