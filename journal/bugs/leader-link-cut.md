# One cut link between two leaders blocked renames, stat and listings

Found by an independent tester (a model).

**Symptom.** Every group had a leader and a majority, but renames between the two partitions timed out, and their
intents blocked both directories until the link healed.

**Cause.** Servers called each other only with `no_forward`.

**Fix.** Once a replica has been unreachable for 500 ms, the rest of a round may be forwarded, also through a server
outside the group. Forwarding at once was rejected by reasoning: during a leader's pause the forwarder would wait for
the same silent server, which lengthens every failover. Lease batches stay direct, because recalls return on the direct
link. A second tester found that any response kept a call within its group, so that a server whose own replica was cut
off from both others never forwarded. A failed link now suffices.

**Test.** `CutLinkTest.RenamesBetweenTwoLeadersProceedWhileTheirLinkIsCut`, with 1 and 3 replicas, and
`LeaderWithAnIsolatedReplicaOfTheTargetPartitionUsesAnotherServer`.

**Cost.** None without a fault. Across a cut link each call takes one more hop.
