# A revoked key kept reading a sealed tree

**Found by** an independent tester (a model).

**Symptom.** 20 s after `key revoke`, new opens on a mount of a sealed tree still read its cached files.

**Cause.** Grants on a sealed tree belong to no session, so they had no lease. The kernel's timeouts were an hour.

**Fix.** Those grants are usable only for 400 ms from the sending of the last request that got one, because a server has then accepted the key. One reply makes all of them usable again.
The kernel's timeouts are one second. That also deleted the daemon's record of sealed inodes, and its invalidations after a forced recovery.

**Cost.** A mount of a sealed tree sends a request per 400 ms of use, and a `LOOKUP` per name and second. It waits while no replica answers, where it used to read from its cache.
For the top directory, and the other objects that only a leader answers for, it [needs a majority](sealed-mount-needs-leader.md).

**Tests.** `RevokedKeyReadsNothingOnItsOwnMount`, `EveryReplicaServesTheInteriorAndClientsKeepItWhileOneAnswers`.
