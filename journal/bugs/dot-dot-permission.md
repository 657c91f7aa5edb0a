# `lookup_path` of `..` needed no search permission

Found by an independent tester (a model).

**Symptom.** It returned the parent of a directory that the caller may not search.

**Cause.** It used `get_parent`, which checks none.

**Fix.** The client checks the permission, also for a final `.`.

**Test.** `DotAndDotDotNeedSearchPermission`.

**Cost.** A request, unless the directory is cached.
