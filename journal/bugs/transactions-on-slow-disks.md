# Operations on two partitions never finished on slow disks

Found by an independent tester (a model).

**Symptom.** While each sync of every server took 1.2 s, operations within a partition finished, and renames between
partitions did not.

**Cause.** Each attempt had a fixed 2 s, less than its commits took. The probes of the participant had the same limit,
so it also counted as unavailable.

**Fix.** A probe's timeout doubles up to 16 s. Probes repeat while they are slow, and the timeout of requests grows with
the lesser of the last two latencies. With simulated syncs of 4 s, commits took 16 to 40 s and a rename did not finish
in 400 s even with probes of 60 s, so such a partition still counts as unavailable.

**Test.** `SlowSyncTest`.

**Cost.** While one partition is slow, the attempts in progress hold their locks longer if another partition fails.
