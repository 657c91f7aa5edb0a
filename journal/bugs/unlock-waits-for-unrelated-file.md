# An unlock waited for another process's unavailable file

Found by an independent tester (a model). A regression of [an earlier fix](unlock-before-other-files.md).

**Symptom.** An unlock in a healthy partition, and so every waiter, blocked for as long as another partition was down.

**Cause.** It waited without a limit for every file that any process of the mount had written since the lock.

**Failed fix.** After 2 s, the unlock waited only for files that a holder might have written, according to `/proc`. That
lost data three times: for a killed writer, for [a locking thread that had exited](close-unlocks-early.md), and for
the parent of a child that had locked an inherited descriptor. No such rule can hold: a process may take a lock for any
other, and tell it through a pipe. A plain timeout would release a database before its journal.

**State.** Open. The filter is deleted, because a stall is better than lost data.

**Test.** `UnlockByARunningChildWaitsForTheFilesOfItsParent`. `KnownIssueUnlockOrderTest` shows the stall.
