# A running client ignored a restored cluster

**Found by** an independent tester (a model).

**Symptom.** After two forced recoveries within 17 minutes, an earlier backup is restored while a mount runs. Its calls wait until it is
remounted. The restore procedure says to unmount first.

**Cause.** The second recovery leaves the map version ahead of the clock, so the restored map has a lower one. A client ignores servers
whose map version predates a recovery that it has seen.

**Fix.** `server.backup` keeps the last recovery term, so the restored map gets a higher version
([second-restore-same-ids.md](second-restore-same-ids.md)). Removing the client's rule would replace a wait with wrong answers.
The wait remains if every `server.backup` is restored too.

**Tests.** `ThirdRestoreTest`, `KnownIssueThirdRestoreTest`.

**Cost.** None.
