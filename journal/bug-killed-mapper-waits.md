# SIGKILL did not end a process with a modified mapping

Found by an independent tester (a model).

**Symptom.** During an outage, the process remained 10 s after the signal.

**Cause.** Its exit writes the pages back and waits without a signal check. The daemon answers a write-back only once it
is [committed](bug-munmap-stores-nothing.md).

**Fix.** Every 2 s of that wait, the daemon checks the thread that the `WRITE` names. If it has a fatal signal, the bytes
stay buffered [as those of any killed writer](bug-killed-writer-overwrites-rerun.md), and the `WRITE` is answered. A plain
timeout was rejected, because the `munmap` of a live process would return without having stored.

**Open.** The exit still waits for a write-back that another thread or the kernel started, and where the `WRITE` names no
thread.

**Test.** `ProcessWithAModifiedMappingExitsDuringAnOutage`.

**Cost.** None without an outage.
