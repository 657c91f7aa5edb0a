# Each rename of a crashed writer's file stalled the mount for 10 s

Found by an independent tester (a model), in the fix for [lost writes](bug-lost-write-published.md).

**Symptom.** `mv logs/* archive` took 10 s per file, and blocked the mount's other cross-directory renames meanwhile.

**Cause.** Every call waited 10 s for the writer's next commit, under the kernel's rename mutex.

**Fix.** A writer's record has its time, and the partition says whether it is over 10 s old. The file's change time cannot
show that, because a report does not move it. A running writer's record is that old after an outage too, so the first
call still waits 2 s. Each call within 5 s of a failure fails at once.

**Open.** A rename within 10 s of the crash waits for the rest of that time.

**Test.** `RenamesOfOverdueFilesWaitOnlyOnce`, `RenameAfterAnOutageWaitsForARunningWriter`.

**Cost.** 8 more bytes per recorded writer. A running writer that has stored nothing for 10 s gets 2 s more instead of 10 s.
