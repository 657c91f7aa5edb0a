# Two mounts that truncated one file waited for each other for ever

**Found by** the simulator (`mounts`, one seed in 900), after [size watches for readers](calls-stop-at-old-size.md) had made retries of a truncation common. The cause was read in the source.

**Symptom.** Neither truncation returned, and later ones waited too.

**Cause.** The first truncation was applied and had its [size lease](../size-leases.md), but its attempt timed out before the reply. The second queued behind that lease, with a lease of its own.
The leader admitted the first one's retry as a new change, behind the second lease. Each retry renewed its lease, so neither expired. A lost reply could do the same.

**Fix.** A mutation whose reply is stored does not queue as a change.

**Test.** `RetryOfAnAppliedTruncationDoesNotWaitForALaterLease`.

**Cost.** One lookup of the stored reply per write or truncation.
