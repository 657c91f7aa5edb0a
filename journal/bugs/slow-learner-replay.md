# A move replayed the log at one entry per round trip

**Found by** the simulator (seed 1533).

**Symptom.** A move did not finish within 30 s. Its learner was at entry 1,336 of 1,475.

**Cause.** The seed limits the entries in flight to one, and that limit also applied to learners.

**Fix.** A learner has only its window in bytes, which follows its speed.

**Tests.** `LearnerCatchUpTest`.

**Cost.** A learner may have more than 8,192 small entries in flight, within the same 2 MiB. Not measured.
