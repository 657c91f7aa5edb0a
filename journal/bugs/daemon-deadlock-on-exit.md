# The daemon deadlocked when a process exited with a modified mapping

Found by an independent tester (a model). Jobs that stored to a shared mapping, called `ftruncate` or `fchmod`, and exited hung the whole mount
within a minute.

## Cause

The event loop read `/proc/TID/status` of a thread that was not waiting for it. That read holds the address space. If the process exited meanwhile,
the daemon dropped the last reference, unmapped the file, and waited for a `WRITE` that only it could answer.

## Fix

Such reads run on other threads. The event loop reads the status only of a thread that waits for its reply, and so cannot exit. `stat`, `wchan` and
`syscall` were no substitute, because they wait for an `execve` in progress.

The review of this code also found two aborts: an upcall could start a thread, and nothing caught the failure at a thread limit. The daemon now
continues without that thread. No test covers these two.

## Test

`MountAnswersWhileTheStatusOfACallerCannotBeRead` mounts a FIFO on the status file, so that every read of it blocks.

## Cost

A thread switch for the first check of an object after a local change of its permissions. Not measured.
