# Renames that waited for a down partition blocked a healthy directory

Found by an independent tester (a model).

**Symptom.** With 50 waiting renames, `stat` and listings of their target directory timed out after 30 s.

**Cause.** Each retry placed its intent again, kept it for 2 s, and passed the claims of younger readers.

**Fix.** `PartitionMonitor` probes a partition after a call to it has timed out. While the probe fails, a prepare or an
ancestor search that needs the partition fails at once, and the mutation waits without locks. Resetting a retry's age
was rejected by reasoning: a timeout under contention looks the same, and wait-die needs the age.

**Test.** `UnavailablePartitionTest.RenamesOfItsFilesDoNotBlockTheirTargetDirectory` and
`MovesBelowItsDirectoryDoNotBlockTheirTargetDirectory`.

**Cost.** None without a fault. The first attempts still hold their locks for 2 s.
