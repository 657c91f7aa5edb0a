# The loss of one failure domain during a move stops a group

**Found by** an independent tester (a model), with 6 servers in 3 domains.

**Symptom.** A domain was killed while `remove-server` moved replicas within it. Some groups stayed unavailable, and `status` blamed the network.

**Cause.** A move promotes its target before it removes a live source, so two of four voters are briefly in one domain. `status` counted the servers of the
placement instead of the voters.

**Fix.** `status` also requires a majority of the voters in the newest log, and otherwise advises starting the servers or a forced recovery.

The window is also shorter:

- The leader proposes the second voter change when the first commits, instead of at its next tick. In a simulated `add-server`, the window fell from
  25 to 77 ms to 0.7 to 3.5 ms. The same rule shortens the time with two voters when a dead or lagging source is removed first.
- A leader on a server that is being removed waited up to 700 ms for its turn to hand over, even with four voters. It no longer waits then.

The tester's script kills the domain while empty groups move back to back. It ran on a heavily loaded machine:

| Trials with an unavailable group | Before | After |
| --- | --- | --- |
| `remove-server` | 12 of 24 | 6 of 24 |
| `add-server` | 11 of 24 | 3 of 24 |

**What remains.** The outage, if the domain fails during one commit, or during the handover of a source that leads. No order of single changes avoids it.
From three voters they lead to two, which tolerate no loss, or to four, of which two share one of three domains. Joint consensus would avoid it. It was not tried,
because it changes elections, leases, the recovery of old disks and the log's format.

**Tests.** `InterruptedMoveTest`, `MoveWindowTest`, `InactiveLeaderHandsOverAsSoonAsItsReplacementVotes`,
`TargetIsPromotedWithinHalfATickOfTheRemovalOfADeadSource`, and the expected failure `KnownIssueInterruptedMoveTest`. The interrupted moves now stop
the servers when the promotion is logged, because the removal is under way by the time that the target applies it.

**Cost.** One more pass over each group's replicas per poll, and up to four more heartbeat rounds per tick in a chunk group between its two
voter changes. Not measured. No message or format changes.
