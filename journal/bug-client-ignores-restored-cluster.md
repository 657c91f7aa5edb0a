# A running client ignores a restored cluster (open)

**Found by** an independent tester (a model).

**Symptom.** After two forced recoveries within 17 minutes, an earlier backup is restored while a mount runs. Its calls wait until it is
remounted. The restore procedure says to unmount first.

**Cause.** The second recovery leaves the map version ahead of the clock, so the restored map has a lower one. A client ignores servers
whose map version predates a recovery that it has seen.

**Not fixed.** A response has only the map version, which does not tell this cluster from lost servers that serve a discarded history.
Removing the rule would replace a wait with wrong answers. The time of the last recovery in each response could tell them apart, which
was not built.

**Tests.** `KnownIssueRestoreProcedureTest`.
