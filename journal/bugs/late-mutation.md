# A killed process's directory move or logged call took effect after its exit

Left open by [an earlier fix](killed-writer-overwrites-rerun.md). The late prepare was found by reading the code.

## Causes

- A directory move was exempt from its expiry once its ancestors were validated, because a validation may outlast any lifetime.
- A read could overtake an entry that was proposed in time and committed late. Later mutations could not: the log or an intent orders them after it. Neither could
  a read in a later term, which waits until the entry is committed or discarded.
- A prepare had no expiry. If it arrived late and the coordinator had failed, the next leader committed the staged attempt from its intent.

## Fix

A leader proposes no mutation, staging record or staged intent after the expiry. A read waits for the proposals that had expired at its start
and that name its entry, its object, or an entry of that object. Waiting for all of them stopped every read of a partition with full disks, as an independent tester (a model)
found. A directory's times can therefore [still change after the exit](../limit-names.md#a-directorys-times-after-a-killed-call).
An entry may still commit after the exit, but no request can tell.

A slow validation is refused once. The retry's lifetime is longer by the latency of that refusal, which is now stored in the request because faster
mutations reset the channel's value. A forwarded call times out before it sees the refusal, so the retry of a rename extends the running original.
That of a write must not, because it may carry a condition that the original lacks.

Holding the killed process until the outcome is known was rejected: it could not exit during an outage.

## Tests

`MutationExpiryTest`, `MutationLifetimeTest` and `LateMutationTest`.

## Cost

Not measured. Each proposal adds an entry to an ordered set. Reads wait for a commit that is over 2 s late, and a validation of over 2 s runs twice.
