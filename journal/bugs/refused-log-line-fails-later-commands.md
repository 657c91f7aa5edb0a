# After one refused line of a job's log, its later commands failed

**Found by** an independent tester (a model).

**Symptom.** A job's standard output was a log, and a quota refused one line. After the quota was raised, `mkdir`, `mv` and `sleep` exited with 1, although they printed nothing.

**Cause.** Every `close` of a descriptor that was open at the loss returned the error, and GNU tools close their standard output.

**Fix.** A `close` succeeds in a process that has started after a call on that descriptor first returned the error. Each `write` of such a process has failed by itself. Every older process still gets the error,
because a parent's `close` can be the only report of its child's loss. The kernel's lock owner cannot tell processes apart, as it repeats. A failing `close` now reads `/proc`, which takes 100 ms during an `execve`.

**Test.** `RefusedLineOfALogFailsNoLaterCommand`.
