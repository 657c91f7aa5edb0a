# The scrub did not verify the write-ahead log

**Found by** an independent tester (a model), as a lead.

**Symptom.** On a quiet cluster, acknowledged changes are durable only in the log, for any length of time. Damage there accumulated on all
servers while the scrub reported success. At the next restart each server discarded its log and its store.

**Cause.** Only a start and a lagging follower read the log.

**Fix.** A scrub reads every segment by its name, bypassing the page cache. A damaged segment is sealed, its entries are compacted into the
store, and its file is deleted. Treating it like damage at a start was rejected: if a majority is damaged, that restart would discard the only
intact copies, which are in memory. A replica reports its digest only after this, so `tetherfs scrub` waits for the repair without a new message.

At first the segment was kept for a server that was down, for up to 5 minutes; an independent tester (a model) lost a file that way. Such a
server now gets a snapshot. A follower that needs a damaged entry before its compaction still makes its leader restart and recover.

**Test.** `LogScrubTest`.

**Cost.** Not measured: a server reads its log up to 16 times per scrub period, and repeatedly while `tetherfs scrub` starts its groups.
