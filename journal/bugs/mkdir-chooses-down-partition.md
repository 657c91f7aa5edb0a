# New directories were placed in unavailable partitions

Found by an independent tester (a model).

**Symptom.** With 14 of 40 partitions down, 27 of 52 `mkdir` calls in the root took 2 s.

**Cause.** The placement ignored which partitions had failed their probes.

**Fix.** It skips those.

**Test.** `UnavailablePartitionTest.NewDirectoriesAvoidIt`.

**Cost.** None. The call that detects an outage still waits 2 s.
