# The overload tests counted a handover that the start had caused

**Found by** repeated runs of the suite at a load average near 160 on 32 cores: `OverloadTest.LargeWritesOnManyConnections` saw one more election, without a disk stall or a peer timeout.

**Cause.** The tests counted elections from the moment at which `status` was healthy. In 2 of 120 starts a group then had another leader than its preferred one, and such a group is handed over 3 s later.
That fits the failure, whose log does not name the group, and may explain an earlier one of `LookupsOnManyConnections`.

**Fix.** The count starts once each group has its preferred leader. The load and the expectation are unchanged.

**What remains.** A leader whose disk or event loop stalls hands its groups over by design, which also fails these tests. With 16 copies of the large writes on one disk, that happened in 1 of 80 runs.
