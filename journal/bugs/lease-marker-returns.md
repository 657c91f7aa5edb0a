# A disk replacement disabled leases again

**Found by** an independent tester (a model).

**Symptom.** `configure --leases on` was undone when a disk was replaced, if leases had been disabled before feature version 3.

**Cause.** The early setting is stored as a revoked key ([lease-setting-lost.md](lease-setting-lost.md)). `server.backup` keeps
every revocation, and a recovering server restores those that the map lacks.

**Fix.** Reading `server.backup` drops that key id.

**Tests.** `ServerBackupTest`.

**Cost.** None.
