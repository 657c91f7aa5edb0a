# SIGKILL does not end a process with a modified mapping

Found by an independent tester (a model).

**Symptom.** During an outage, the process remained 10 s after the signal.

**Cause.** Its exit writes the pages back and waits without a signal check. The daemon answers a write-back only once it
is [committed](munmap-stores-nothing.md).

**Attempt.** Commit 0e7741f answered a `WRITE` after 2 s if its thread had a fatal signal, and left the bytes buffered
[as those of any killed writer](killed-writer-overwrites-rerun.md). It was undone, because a tester showed three losses:

- A killed process writes back the stores of all processes, so a live writer's `munmap` returned without storing.
- A live writer's buffered bytes were discarded with those of the killed one.
- The killed job's stores were committed into the output of its rerun.

**Test.** `KilledProcessWithAModifiedMappingWaitsForServers`, an expected failure.
