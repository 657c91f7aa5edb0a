# Frequent leader changes postpone the collection of orphans

**Found by** reading the code. [Fixed since](../orphans-across-leaders.md).

**Symptom.** A deleted file's space returns only once its partition has kept one leader for 1.75 orphan grace periods.

**Cause.** A leader keeps the clients' reports of open files in memory, and acknowledges them without a log entry.

**Why waiting times cannot be added up.** Take two histories that end in a leader's crash. In one, nobody has the orphan open. In the other, a client
reported it just before the crash, and next reaches the partition a grace period later, as it may. The logs are equal, so the successor must keep
the orphan for a whole period in both. If it crashes within that period, the argument applies again. Any rule that carries time across terms thus frees
an open file in some history, unless reports are durable before they are acknowledged.

**Durable reports** were designed, not implemented:

| Option | Why not |
| --- | --- |
| Log each report | Idle clients would write to every log, and each failover would log the ids of all open files |
| Log only the reported orphans | The queue is ordered by log index, so each report would scan it, or load the record of every reported object |

Both put load on a new leader, in exchange for space that returns anyway once the leader changes stop.

**Test.** `KnownIssueServerTest.FrequentLeaderChangesPostponeOrphanCollection`.
