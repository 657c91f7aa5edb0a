# A flood of handshakes kept new connections out

**Found by** a review of the design (a model). An independent tester (a model) saw `status` kept out after a descriptor limit was lowered.

**Cause.** The listener evicted the oldest unauthenticated connection and served the newest, whoever had opened them. Its bounds also dated from
the start, so below a lowered limit such connections could hold every descriptor. Whether the tester's run had that cause is not known.

**Fix.** It evicts from the source address with the most connections, serves an address last after 64 steps in 5 s, and reads the limit at each accept. A flood
from the client's own address, or from very many, is indistinguishable from clients before the handshake.

Serving the addresses in turn failed: started handshakes lost their priority and were evicted, so 1,000 clients on as many addresses could not
connect. An independent tester (a model) found that.

**Tests.** `TcpNetworkTest.StartedHandshakePrecedesNewOnesOfManyAddresses`,
`TcpNetworkTest.ConnectionsOfOneAddressEvictNoneOfAnother`, `TcpNetworkTest.HandshakeDoesNotWaitForAllNewerOnesOfAnotherAddress`,
`LoweredDescriptorLimitTest.IdleConnectionsKeepNoAdminOut`.

**Cost.** Two system calls per connection; not measured.

**The rest cannot be fixed for released clients.** Their first connection proves its key only in the last message of the handshake, after the
server has held a descriptor and computed a signature. Until then the server sees the same from a client and from a flood at its address, so any bound
on those costs affects both. A proof in the first message would need new clients (`KnownIssueHandshakeTest`).
