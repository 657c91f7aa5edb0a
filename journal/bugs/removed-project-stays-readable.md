# Cached files stay readable after `project remove`

**Status.** Fixed, except on the mount of a sealed tree, whose grants are never recalled.

**Symptom.** 20 s after `project remove`, a mount with that project's key still read a file that it had cached. Uncached files and writes gave `EACCES`.

**Cause.** Neither the removal nor a retag recalled a grant, and the renewal of a lease checks no project.
In release 0.3.0, a client with a lapsed lease sent its query, which the leader refused. It now waits for a renewal, and then uses its cache.

| Reader | Release 0.3.0 | With shared renewals |
| --- | --- | --- |
| Every 2 s | `EACCES` | Succeeds |
| Every 20 ms | Succeeded in 3 of 4 samples, also after 8 s | Succeeds |

**Fix.** The last of these options. A grant also names its object's project, so that a relay's revalidation detects a retag by a new leader.
The relay's replies to keys with projects no longer expire. The tests are `KeyOfARemovedProjectLosesItsCachedObjects` and `RevalidationRecallsAnObjectThatHasLeftAProjectInTheNewTerm`.

| Option | Drawback |
| --- | --- |
| Refuse the renewals of a key with a removed project | A key with further projects loses their cache too. A relay renews for its clients |
| Close all lease sessions when a leader learns of a removal | Every client of the cluster discards its grants. It misses a moved directory |
| Let each retag recall its object | Complete outside sealed trees, but a retag then waits for recalls like a change of attributes |
