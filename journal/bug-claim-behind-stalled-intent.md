# A `chmod` or `stat` that waited for a down partition blocked other clients' renames

Found by an independent tester (a model).

**Symptom.** A partition failed during a rename into a healthy directory, and two clients then waited in `chmod` of that directory.
Renames of other names into it timed out after 30 s. Behind `stat`, each took 2 s.

**Cause.** A waiting request claims its lock, here the whole directory, and younger prepares do not pass a claim. Overlapping
retries kept a claim for the whole outage.

**Fix.** Once per request timeout, the leader marks the intents that existed at its previous check as stalled. While an object has
one, claims on the whole object do not delay prepares of its entries or links. They count again as soon as that intent ends. A claim
ends at the request timeout, so it never outlasted a stream of such intents. The rule uses the intent's age instead of a probe of its
home partition, because the attempt may wait for a third partition.

**Test.** `StalledIntentTest`. The tester's script now completes 754 to 1,019 renames in 15 s, none slower than 0.1 s, in six runs.

**Cost.** One timer per partition with intents; not measured. Claims still delay renames for the first 2 to 4 s of an outage, and
for 2 s after a leader change.
