# One entry with an unknown outcome made the log grow without a limit

**Found by** an independent tester (a model).

**Symptom.** With one link between two servers cut, a log with a limit of 32 MiB reached 350 MiB and filled its disk.

**Cause.** A follower had an entry whose commit it never learned. Only applied entries are compacted, and segments are released in order,
so that entry retained all later segments of all groups. A group without a majority does the same.

**Fix.** A group that has compacted everything that it has applied, and still holds a segment beyond the budget, asks the log to append
its remaining entries again. They go into one frame as ordinary records, so the format is unchanged and a crash keeps one whole copy.
Copies are limited to half of the appended bytes, so that they cannot cause each other without end.

Releasing segments out of order was rejected: earlier releases take a gap for damage. So was copying without the group's request, which would also
copy the entries that are retained for an absent member.

**Test.** `LogGrowthTest.EntryWithAnUnknownOutcomeRetainsNoOtherSegments`. The simulator copies entries in 122 of 200 seeds. The tester's
case now peaks at 39 to 41 MiB: the log still grows between a compaction request and the store's sync.

**Cost.** Not measured. Commits wait while the entries are read and written, once per budget of other writes. A group with more than 512 MiB of
unapplied entries is not copied.
