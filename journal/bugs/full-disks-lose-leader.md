# Two disks that filled together left partitions without a leader

Found by an independent tester (a model).

**Symptom.** Two of three disks filled 0.4 s apart, and their ballast ran out. In 4 of 10 runs, up to 4 of 12 partitions, also
idle ones, refused reads until space was freed.

**Cause.** The first server handed over its leaderships before the second had reported a slow disk. No majority could then store a
vote. A leader with a stalled log also started elections to return the leadership to the preferred server, and to resume its leases
after a failed transfer.

**Fix.** Such a leader appends an empty entry before its first transfer, which waits for the commit. It starts neither of the other
two elections.

**Still open.** An election needs writes on a majority, and no check can show that a later write will succeed. So a second disk that
fills between that commit and the successor's first commit still stops the reads of the partition until space is freed.

**Tests.** `StalledMajorityTest`, and `KnownIssueStalledMajorityTest` for the open case. The tester's script passed 12 of 12 runs.

**Cost.** Not measured: one more commit before a leader leaves a stalled log. After a failed transfer, it grants no leases while its
log is stalled.
