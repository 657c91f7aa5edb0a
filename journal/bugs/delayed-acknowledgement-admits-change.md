# A change that a short outage had blocked followed the rerun's truncation

**Found by** an independent tester (a model), for an outage of 6 s. The first fix left shorter outages, and two in a row.

**Symptom.** A mount's packets were delayed just as a truncation called it back. A `write` that began then reached the servers together with the acknowledgement, and landed in the rerun's output.

**Cause.** The leader counted an acknowledgement that was up to 2 s old, and any in its second round.

**Fix.** It [repeats the round](../writer-fences.md#the-last-acknowledgement) until one takes under 0.1 s, and doubles that limit each time. A truncation beside a slow holder takes a few more rounds.

**Tests.** `CallThatFollowsADelayedAcknowledgementPrecedesTheRerun`, `SlowHolderDoesNotStarveATruncation`, and the model's variant `DELAYED_ACKNOWLEDGEMENT_COUNTS`.
