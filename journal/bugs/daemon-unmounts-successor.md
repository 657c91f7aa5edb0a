# A lazily unmounted daemon unmounted its successor

Found by an independent tester (a model).

**Symptom.** After `umount --lazy` and a new mount, SIGTERM to the old daemon detached the new one, and output went to
the local disk.

**Cause.** libfuse unmounts by path while the connection is alive.

**Fix.** The daemon unmounts only if the path still has the device number that it had after mounting. A mount that was
moved or covered stays, disconnected, until `umount`.

**Test.** `MountShutdownTest.LazilyUnmountedDaemonLeavesItsSuccessorMounted`.

**Cost.** None.
