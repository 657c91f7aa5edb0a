# Lowering a running server's descriptor limit stopped it

**Found by** an independent tester (a model).

**Symptom.** After `prlimit` set the limit to 1,024, 1,200 clients stopped every server when it opened `disk-state.tmp`.

**Cause.** The budget for connections was computed once, at the start, and a failed `open` was fatal.

**Fix.** The server reads the limit every 100 ms and closes the clients' connections beyond the new budget. The log, the store's tables and chunk writes
wait for a descriptor. The store's own budget still dates from the start, so a limit below the number of its open files makes changes wait.

**Test.** `LoweredDescriptorLimitTest.ServerClosesConnectionsAndKeepsServing`.

**Cost.** One system call every 100 ms.
