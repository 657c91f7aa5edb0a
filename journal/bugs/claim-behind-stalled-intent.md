# A `chmod` or `stat` that waited for a down partition blocked other clients' renames

Found by an independent tester (a model).

**Symptom.** A partition failed during a rename into a healthy directory, and two clients then waited in `chmod` of that directory.
Renames of other names into it timed out after 30 s. Behind `stat`, each took 2 s.

**Cause.** A waiting request claims its lock, here the whole directory, and younger prepares do not pass a claim. Overlapping
retries kept a claim for the whole outage.

**Fix.** Once per request timeout, the leader marks the intents that existed at its previous check as stalled. While an object has
one, claims on the whole object do not delay prepares of its entries or links. They count again as soon as that intent ends.
The rule uses the intent's age instead of a probe of its
home partition, because the attempt may wait for a third partition.

At first every stalled intent suspended the claims. With syncs of 1.3 s on the renames' source, those that passed a claim suspended it
in turn, and a second tester (a model) saw no `chmod` finish in 100 s. Only an intent that is older than the claims suspends them now:
5 calls finished, the longest in 23 s (one run).

**Reads.** A read's claim ended at the request timeout, and younger prepares passed before its retry, so `stat` starved behind such a stream.
A retry now states its age, and may wait that much longer.

With 2,000 concurrent renames onto four names, `stat` also waited 19 to 57 s without a fault, for the whole queue of older renames. Placing its claim
behind the youngest or the oldest holder once did not help: older renames rejoin the queue after each timeout, and hundreds have the same time. The claim now
moves behind the oldest holder repeatedly. The highest priority was rejected, because a polling reader could then make the oldest transaction restart forever.

**Tests.** `StalledIntentTest`, `SlowSourceTest`, `ContendedRenameTest`. The tester's script now completes 754 to 1,019 renames in 15 s, none slower than 0.1 s, in six runs.

**Cost.** One timer per partition with intents; not measured. Claims still delay renames for the first 2 to 4 s of an outage, and
for 2 s after a leader change.
