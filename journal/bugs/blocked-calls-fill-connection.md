# Thousands of calls that wait for a down partition delay their client's other calls (open)

Found by an independent tester (a model).

**Symptom.** With 5,000 blocked renames or path resolutions, the same client's calls to a healthy partition took 2 s. With 20,000
they took 10 s or timed out. Other clients were not delayed.

**Cause.** Each blocked request is active for 2 s, and a server stops reading a connection with 4,096 active requests. In the
client's queue, the healthy call then becomes late, and yields to retries that have no timeout.

**Fix.** None was tried. A server that refused requests at the limit would lose its backpressure under plain load. The client cannot
keep a budget per partition, because it does not know all the partitions that a call needs.

**Test.** `KnownIssueUnavailablePartitionTest.ManyWaitingRenamesDelayAnotherCallOfTheirClient` is the expected failure.
