# After a restore with four or five replicas, the learners waited for each other

**Found by** an independent tester (a model), in 1 of 13 restores without a fault.

**Symptom.** `force-recovery` timed out. A group kept two voters, and its other servers stayed `recovering` permanently.

**Cause.** The survivor promoted one learner while the others still compared logs. With two voters, learners count as witnesses, and at
most one witness may be recovering. The other condition, an intact majority in a new term, was tested only while a member had not answered.
So the comparison would have ended if one of the learners had been stopped.

**Fix.** The second condition also applies when every member has answered.

**Safety.** Neither condition is weaker. The second never depended on the state of the members outside its majority, and the answer of a
recovering member does not invalidate it: that answer could have been lost.

With one voter or more than two, an intact majority implies the first condition, so the outcome changes only if a compared membership has two
voters, both intact. Every quorum of that membership or of a successor includes one of them, so the newer of their logs has every committed entry.
Both enter the new term before they answer, which invalidates a forgotten vote or acknowledgement ([disk-recovery.md](../disk-recovery.md#making-a-replica-safe)).

**Rejected.** Delaying the first promotion until at most one learner is recovering. Two learners that restart just after it compare logs again
and deadlock as before, and two stopped learners would leave the group with one voter.

**Tests.** `LateLearnersTest`, with 4 and 5 replicas. It also checks that the learners keep waiting if a voter is wiped.

**Cost.** Up to one election per learner in that state. Not measured. No message or format changes.
