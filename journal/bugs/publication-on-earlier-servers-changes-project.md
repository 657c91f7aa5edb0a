# With servers of 0.2.0, a publication fails if its directory gets a quota

**Found by** an independent tester (a model). **Open**, and a regression of 7cf2f543.

**Symptom.** The library starts a publication, its directory becomes a project with a quota, and the commit gives `EXDEV`. The output is discarded, and the caller is told.

**Cause.** A publication is an unnamed file from feature version 5 on, but such a file can change its project only from version 6.

**To try.** Use a named file below version 6. The C API's `Client` cannot ask for the active version. The changelog already has the servers upgraded first.
