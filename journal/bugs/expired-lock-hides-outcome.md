# A rename without a timeout gave an unknown outcome

**Found by** the black-box test (seed 1994588893), 18 s after a clock jump.

**Wrong guess.** The jump had expired the client's session. But a leader first looks for idle sessions after 15 minutes, and the run lasted 7.

**Cause.** The client was pinned to a server that was down for 6.6 s, and another checker held locks on it with a lease of 3 s. A
mutation may not be sent again once a lock has expired, so the client could not fetch its stored reply. The simulator exempted this case.

**Fix.** The client sends a cancellation with the mutation's id. It returns the stored reply, or stores `kLockLost`, which also refuses a
delayed copy. It first waits for a staged attempt with that id, which may be committed without a stored reply. The exemption is gone.

The guess was a real fault too: a leader whose clock was an hour ahead during a pass forgot clients that were still retrying. One pass now marks
a session, and the next erases it unless the client has sent a mutation since.

**Tests.** `LockExpiryDuringMutationTest`, `CancellationWaitsForTheRecoveryOfAStagedAttempt`, `CancelledMutationIsNeverApplied`,
`ClockJumpDoesNotEndTheSessionOfARetryingClient`.

**Cost.** One lookup in a mostly empty hash set per mutation. The failed call waits for its partition.
