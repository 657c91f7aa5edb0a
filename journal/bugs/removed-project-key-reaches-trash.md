# A removed project's key purged its trash

**Found by** an independent tester (a model).

**Symptom.** After `project remove`, the key still listed and purged the trash, and wrote its unlinked files.

**Cause.** Only retagging ended a key's access, and trash entries and orphans are not retagged.

**Fix.** A leader removes from each request's scope the projects that the control group no longer lists in its replies to usage reports. A project that is missing from the last reply may be new,
so such a request is retried until a later report has been answered: about a second, once per project and leader. A new leader serves a key's requests for the trash only after its first reply.
At first it served those for open orphans meanwhile, so the key reached them again after each change of the leader. They now wait too.

**Cost.** After a change of the leader, every project key's unlinked and unnamed files are unavailable until the control group has answered.

**Tests.** `KeyOfARemovedProjectReachesNeitherTrashNorOrphans` and `KnownProjectsTest`.
