# Renames that waited for a down partition blocked a healthy directory

Found by an independent tester (a model).

**Symptom.** With 50 waiting renames, `stat` and listings of their target directory timed out after 30 s.

**Cause.** Each retry placed its intent again, kept it for 2 s, and passed the claims of younger readers.

**Fix.** `PartitionMonitor` probes a partition once a call to it has taken 500 ms. While the probe fails, a prepare or
an ancestor search that needs the partition fails at once, and the mutation waits without locks. Resetting a retry's age
was rejected by reasoning: a timeout under contention looks the same, and wait-die needs the age. A second tester broke
the first version twice. Its probe was a read, which a partition with full follower disks still answers, so the probe
now needs a log entry. And the proof of a cycle spent each attempt on a cached former ancestor, which it now skips.

**Test.** `UnavailablePartitionTest.RenamesOfItsFilesDoNotBlockTheirTargetDirectory`,
`MovesBelowItsDirectoryDoNotBlockTheirTargetDirectory`, `MoveDoesNotWaitForAFormerAncestor` and
`ParallelCommitTest.RetryTakesNoLockWhileAParticipantCanReadButNotCommit`.

**Cost.** One log entry per slow call, one at a time. The first attempts still hold their locks for 2 s.
