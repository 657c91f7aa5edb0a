# `force-recovery` ignored the serials that a running server had recorded

**Found by** an independent tester (a model).

**Symptom.** A client's clock was a day ahead. Three of four servers were restored with their `server.backup`, and the fourth kept running.
The partitions without a replica on it resumed below the discarded serials.

**Cause.** A shard reported the record that it had read at its start.

**Fix.** It reports its current record, and the command takes the highest of all shards.

**Test.** `RunningSurvivorTest`.

**Cost.** None expected. Not measured.
