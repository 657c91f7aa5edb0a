# A failed, drained or cut-off relay stalled reads and changes

Found by an independent tester (a model).

**Symptom.** Stopping a drained server delayed changes by 300 ms. With one link cut, a third of the changes took 360 ms.
A failed relay stalled reads for 100 ms, and the test's limit had been raised to hide that.

**Cause.** Clients kept a relay that was drained, returned to one that could not reach the leader, and needed 200 ms to
notice a silent one.

**Fix.** Only an active server is a relay. A lease request leaves its relay after 50 ms, and the client then avoids that
server for 10 s, which also bounds how often a slow leader causes such a change. A mutation does not use a relay that
has not answered within 500 ms. A recall that is sent in the instant of a relay's failure still waits for the lease, as
for a silent client.

**Test.** `LeaseRelayTest.ClientsLeaveAFailedRelay`, with its first limit of 50 ms and its timing of the writer,
`StopOfADrainedRelayDelaysNoChange` and `ClientsLeaveARelayThatCannotReachTheLeader`.

**Cost.** The first mutation of an idle client connects to its leader, which costs one handshake. Not measured with
thousands of clients.
