# Peers did not detect a server whose memory was restored

**Found by** an independent tester (a model), by reading the code. No virtual machine was run.

**Symptom.** A server ignored a peer's report of a log position that it had lost, and kept voting.

**Cause.** Disk versions were compared only across boots, but a snapshot with the memory continues its boot.

**Fix.** In an exchange, a reported position beyond the server's log marks the disk as old. The server misses the rollback if its log
passes that position before its first exchange.

**Test.** `ReportOfALaterLogPositionOfTheCurrentBootStartsARecovery`. On real servers, `RestoredMemoryTest` pauses one and sends
a peer a later log position in its name, as the lost history would have done.

**Cost.** None.
