# Cached files stay readable after `project remove`

**Status.** Not fixed.

**Symptom.** 20 s after `project remove`, a mount with that project's key still read a file that it had cached. Uncached files and writes gave `EACCES`.

**Cause.** Neither the removal nor a retag recalls a grant, and the renewal of a lease checks no project.
In release 0.3.0, a client with a lapsed lease sent its query, which the leader refused. It now waits for a renewal, and then uses its cache.

| Reader | Release 0.3.0 | Now |
| --- | --- | --- |
| Every 2 s | `EACCES` | Succeeds |
| Every 20 ms | Succeeded in 3 of 4 samples, also after 8 s | Succeeds |

A remote write to the file ends the access, and so does turning leases off and on.

**Options.** None is implemented.

| Option | Drawback |
| --- | --- |
| Refuse the renewals of a key with a removed project | A key with further projects loses their cache too. A relay renews for its clients |
| Close all lease sessions when a leader learns of a removal | Every client of the cluster discards its grants. It misses a moved directory |
| Let each retag recall its object | Complete outside sealed trees, but a retag then waits for recalls like a change of attributes |
