# A repair waited for a stalled disk

Found by an independent tester (a model).

**Symptom.** After a failure domain was lost while another server's disk was stalled, groups with two healthy replicas were
unrepaired after 100 s.

**Cause.** The planner ignored the stall. It chose that server as a target, and never replaced it.

**Fix.** A stalled server is the last choice, and a repair leaves it after 10 s if there is a better one. That alone left two
groups unrepaired: the moves of groups whose majority includes the stalled disk used up the limits on concurrent moves. Such
moves no longer count, and none starts.

**Tests.** `StalledTargetTest`.

**Cost.** A repair whose target stalls for 10 s starts its copy again.
