# Operations on two partitions never finished on slow disks

Found by an independent tester (a model).

**Symptom.** While each sync of every server took 1.2 s, operations within a partition finished, and renames between
partitions did not.

**Cause.** Each attempt had a fixed 2 s, less than its commits took. The probes of the participant had the same limit,
so it also counted as unavailable.

**Fix.** A probe's timeout doubles until one succeeds. Probes repeat while they are slow, and the timeout of requests grows with
the lesser of the last two latencies.

With syncs of 4 s, even probes of 60 s did not help. The slow-call log showed commits of 40, 220 and 940 s: a timer queued a write of the disk
state on the log's thread, whether or not the previous one had finished. The recovery of a staged attempt also had a fixed 2 s.

**Test.** `SlowSyncTest`.

**Cost.** While one partition is slow, the attempts in progress hold their locks longer if another partition fails.
