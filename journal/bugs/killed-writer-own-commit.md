# A killed writer's own commit counted as another client's change

Found by an independent tester (a model). A regression of [an earlier fix](killed-writer-overwrites-rerun.md).

**Symptom.** SQLite was killed in `COMMIT` while its mount received no replies. The end of its journal was discarded, and
the database kept half a transaction.

**Cause.** The commit in progress had been applied. It was repeated with a condition under a new request id, so it
conflicted with itself. Separately, any later write to the file removed the condition from the killed writer's blocks.

**Fix.** The conditional commit reuses the request id, so the partition returns the stored reply if it has executed the
original. The condition lasts until the blocks that were buffered at the kill are committed or discarded.

**Test.** `WritesBehindAnAppliedCommitWithALostReplyAreStored`, `AbandonedWritesStayConditionalAfterALaterWrite`.

**Cost.** A conflict also discards later writes through the same open file description, with `EIO`.
