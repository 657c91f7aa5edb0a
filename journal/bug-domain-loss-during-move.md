# The loss of one failure domain during a move stops a group

**Found by** an independent tester (a model), with 6 servers in 3 domains.

**Symptom.** A domain was killed while `remove-server` moved replicas within it. Some groups stayed unavailable, and `status` blamed the network.

**Cause.** A move promotes its target before it removes a live source, so two of four voters are briefly in one domain. `status` counted the servers of the
placement instead of the voters.

**Fix.** `status` also requires a majority of the voters in the newest log, and otherwise advises starting the servers or a forced recovery.

**What remains.** The outage. No order of single changes avoids it: removing the source first leaves two voters, and the loss of either other domain then stops
the group. Joint consensus would avoid it. It was not tried, because it changes elections, leases, the recovery of old disks and the log's format.

**Tests.** `InterruptedMoveTest`, and the expected failure `KnownIssueInterruptedMoveTest`.

**Cost.** One more pass over each group's replicas per poll. Not measured.
