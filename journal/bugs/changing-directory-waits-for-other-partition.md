# The rename of a changing directory waited for an unrelated partition

A documented limit, listed by a reviewer (a model).

**Symptom.** While any partition was down, a directory could not be renamed as long as its subtree changed more often than one walk takes.

**Cause.** The [walk](../directory-barrier.md) started again from the top after any change, and the scan that replaces it needs every partition.

**Fix.** A reply names the directories that have changed. After a failed attempt, the walk reads only those again, and then confirms all versions, up to 32 times. Its last round still confirms every directory,
so the tree existed at one instant. A server of release 0.2.0 names none, and the walk then starts again as before.

**Still open.** The changes must pause for the time of those two steps. Without a pause, no reads show that the subtree has no file of the down partition, because a directory that holds one can move between any two of them.
Ending that needs a lock on the subtree, or a history of every directory. Neither was built.

**Tests.** `DownPartitionOutsideAChangingSubtreeDelaysNoRename`, `FileThatMovesDuringALaterAttemptIsFound`, and the expected failure `SubtreeThatNeverPausesWaitsForAnotherPartition`.

**Cost.** A request that meets a change now reads its other directories. Not measured.

**Follow-up.** An independent tester (a model) read a gap in the repetition. A directory whose later page had met an intent kept its version, so the walk skipped it if a reply then returned it unread.
The walk now forgets the version of each directory that it reads again. `SubtreeWalkTest` shows the gap with scripted replies. It was not reproduced on a cluster.
