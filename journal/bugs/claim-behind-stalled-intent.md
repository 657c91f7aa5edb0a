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

**Open.** A read's claim ends at the request timeout, and its retry has a new priority, so `stat` and listings starve behind such a stream.
The tester saw that without this fix too, with replacing renames or directory moves, and from syncs of 0.4 s. With plain renames the fix makes
it worse: no `stat` in 100 s instead of 4. It is kept because a down partition stopped all publication into a healthy directory.
Keeping a read's priority needs an identity in the request, and was not tried (`KnownIssueSlowSourceTest`).

`stat` also waits without a fault, while 2,000 concurrent renames from another partition replace four names (`KnownIssueContendedRenameTest`).
On a loaded machine, the tester measured 19 to 31 s with the first version of this fix and 30 to 57 s without it. With 100 renames it took 0.4 s,
and with 2,000 distinct names 0.9 s. That case was not traced.

**Tests.** `StalledIntentTest`, `SlowSourceTest`. The tester's script now completes 754 to 1,019 renames in 15 s, none slower than 0.1 s, in six runs.

**Cost.** One timer per partition with intents; not measured. Claims still delay renames for the first 2 to 4 s of an outage, and
for 2 s after a leader change.
