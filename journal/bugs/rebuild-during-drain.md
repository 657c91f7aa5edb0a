# A store was rebuilt while another server was drained

**Found by** an independent tester (a model), by reading the code.

**Symptom.** A server with latent damage could discard its store just before the operator stopped a drained one, which costs a majority.

**Cause.** The rebuild counted a drained server as available.

**Fix.** It does not count drained servers.

**Test.** `LogScrubTest.RebuildWaitsWhileAnotherServerIsDrained`.

**Cost.** The rebuild waits for the end of the drain.
