# A new cluster served its first requests at feature version 1

**Found by** a mount test that failed 12 of 48 runs directly after `cluster start`.

**Symptom.** The first requests lacked conditional writes and the other features of later versions. If one server was never
started, that did not end.

**Cause.** The format writes version 1, because the servers may run an earlier release or have `feature_version` configured. The
groups served before the control group had polled the servers.

**Fix.** The format also sets `ClusterMap.awaits_feature_version`. Until the control group has chosen a version, servers make
clients retry their first map request, their mutations and their queries, and `status` reports the cluster as unavailable. A server that
does not answer within 5 s is assumed to support the highest version, unless another reports a lower one. Writing the highest version
at the format was rejected: a configured `feature_version` would then prevent the first start.

An independent tester (a model) then made a rolling upgrade end in an outage: a control leader of an earlier release commits the first
map without the field and with the same version, so the stored maps kept it. A waiting server now asks the control group, and clears
the field in its stored map in that case. A flag in memory, as at first, was lost at a restart. The server does the same once the group
has answered for 15 s without choosing a version, as when an earlier release has taken over a map with the field. `status` ignores the
field if a server reports a lower feature version.

**Tests.** `InitialFeatureVersionTest`, `PendingFeatureVersionTest`.

**Cost.** A new cluster serves one poll later, or 5 s later if a server is absent. Not measured.
