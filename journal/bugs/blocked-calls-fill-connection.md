# Thousands of calls that wait for a down partition delayed their client's other calls

Found by an independent tester (a model).

**Symptom.** With 5,000 blocked renames or path resolutions, the same client's calls to a healthy partition took 2 s. With 20,000
they took 10 s or timed out. Other clients were not delayed.

**Cause.** Each blocked request is active for 2 s, and a server stops reading a connection with 4,096 active requests. In the
client's queue, the healthy call then becomes late, and yields to retries that have no timeout.

**Fix.** The connection's count is not limited while the server suspects an outage: another server is silent, or a request of the connection
has just ended with `kUnavailable`. The shard's limits still bound the memory, so 32,768 blocked calls on one event loop pause the clients
that have the most. Refusing requests at the limit would lose the backpressure under plain load. The client cannot keep a budget per
partition, because it does not know all the partitions that a call needs.

**Test.** `ManyWaitingRenamesDoNotDelayAnotherCallOfTheirClient`.
