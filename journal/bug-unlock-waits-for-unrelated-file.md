# An unlock waited for another process's unavailable file

Found by an independent tester (a model). A regression of [an earlier fix](bug-unlock-before-other-files.md).

**Symptom.** An unlock in a healthy partition, and so every waiter, blocked for as long as another partition was down.

**Cause.** It waited without a limit for every file that any process of the mount had written since the lock.

**Fix.** After 2 s, it waits only for files that a holder may have written: the locking process, its descendants or, if
the locking thread has exited, [any process](bug-close-unlocks-early.md). A plain timeout would again release a database before its
journal. A writer that has exited or was killed cannot be identified, and counts as a holder. A library client is one
process, and waits for all its files.

**Test.** `MountUnlockOrderTest`. `KnownIssueKilledCallerTest` shows the remainder.

**Cost.** An exclusive unlock takes 2 s if another process wrote to an unavailable file during the lock.
