# `bench identity-reuse` reported false violations

**Found by** an independent tester (a model).

**Symptom.** After a change of leader it failed with "not above the deleted id" for distinct ids.

**Cause.** It required rising ids, but each term starts at a random serial.

**Fix.** It requires a different id. An older id that repeats is still caught by the checks of stale handles.

**Test.** The tester's script. The suite has no test of a failover during this benchmark.
