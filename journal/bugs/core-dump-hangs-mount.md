# A crashed daemon never exited, and its mount hung

**Found by** an independent tester (a model).

**Symptom.** After `SIGABRT` under a load of mapped stores and locks, every call blocked. Neither `SIGKILL` nor `--takeover` helped.

**Cause.** A signal that dumps core makes the kernel wait until all other threads have left their system calls, also with a core limit of 0. One of them waited for an upcall.
The threads keep their descriptors and do not exit meanwhile, so the reaper saw neither of its two signs of death.

**Fix.** The reaper also reads `CoreDumping` in the daemon's `/proc/PID/status`, four times a second. Once that is set, every other thread has `SIGKILL` pending.
A message from the signal handler was rejected: it precedes that point, and no handler runs after a stack overflow, for `SIGQUIT`, or in a thread that blocks all signals.

**Test.** `SuccessorAnswersTheThreadThatDelaysACoreDump`.
