# `access` and `chdir` admitted a squashed root

Found by an independent tester (a model).

**Symptom.** With a key that squashes root, `test -r` succeeded for a file that `open` refused.

**Cause.** With `default_permissions`, only the kernel checks those calls, and it knows root's capabilities.

**Fix.** The kernel sends a `GETATTR` before each check. For root on such a mount, the daemon reads the call and its mode from `/proc`, and fails that upcall if the servers refuse the access.
The kernel's stack tells the last directory of a path from the others.

`.` and `..` send no `LOOKUP` either, so `stat` and `open` passed through a directory that `nobody` may not search. The daemon now checks the search permission in the path walk of every call.

**Open.** An unidentified call still gets the kernel's answer, because its `GETATTR` equals that of a `stat`, which must succeed. So do `access` of a directory, `.` and `..` if the daemon lacks `CAP_SYS_ADMIN`, which the stack requires.

**Tests.** `PermissionQueriesOfSquashedRootAreThoseOfNobody`, `DotAndDotDotOfSquashedRootNeedSearchPermission`.

**Cost.** One read of `/proc` for each `GETATTR` by root on such a mount, and a second one unless the cache permits the search. Not measured.
