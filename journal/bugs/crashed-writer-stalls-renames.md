# Each rename of a crashed writer's file stalled the mount for 10 s

Found by an independent tester (a model), in the fix for [lost writes](lost-write-published.md).

**Symptom.** `mv logs/* archive` took 10 s per file, and blocked the mount's other cross-directory renames meanwhile.

**Cause.** Every call waited 10 s for the writer's next commit, under the kernel's rename mutex.

**Fix.** A writer's record has its time, and the partition says whether it is over 10 s old. The file's change time cannot
show that, because a report does not move it. A running writer's record is that old after an outage too, so the first
call still waits 10 s. Each call within 5 s of a failure fails at once. A first wait of 2 s was too short: after an outage of
14 s, a tester got `EIO` for the files of a running writer.

**Open.** The first call blocks the other renames for those 10 s.

**Test.** `RenamesOfOverdueFilesWaitOnlyOnce`, `RenameAfterAnOutageWaitsForARunningWriter`,
`RenameWaitsTheWholeTimeoutForAnOverdueWriter`.

**Cost.** 8 more bytes per recorded writer.
