# After a change of the control leader, a partition enforced an old total for over 3 s

Found by seed 314970026 of the workload `projects`, on release 0.3.0.

**Symptom.** A creation succeeded 3.5 s after the quota had been reached.

**Cause.** A trace of the reports showed it. The control group changed its leader 1.35 s after the last creation, and the new one began without totals.
It got each partition's counters with that partition's next periodic report. Partition 3 had repeated its report before the last of those arrived, and then waited a full second, in which the workload killed the control leader.

**Fix.** A partition with quotas repeats its report every 100 ms while the totals are incomplete, for the first 15 reports of a session. The limit keeps an unavailable partition from multiplying the load of the control group.
A change of the leader just before the end of the usual 2 s can still extend them to about 3.5 s, which the simulator's check of 3 s would report.

**Test.** `PartitionLearnsTheTotalsSoonAfterANewControlLeaderHasThem`.
