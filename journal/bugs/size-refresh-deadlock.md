# An append from another PID namespace deadlocked the lowering of a size

Found by an independent tester (a model).

**Symptom.** Callers outside the daemon's PID namespace appended to a file, spliced it and called `fstat`, while another mount truncated it.
All calls on the file then hung, and SIGKILL did not end them.

**Cause.** To lower a size, a thread of the daemon calls `statx`, which may then sleep on the page of a held `READ`. That `READ` waits for the inode's mutex,
whose holder polled until the size was low or the `statx` had returned. The daemon cannot wait for an appender that `/proc` does not show. If it raised
the size again before the first poll, neither happened. This was inferred from the threads' stacks and the kernel's size.

**Fix.** The poll ends after 100 ms, like one whose reply was discarded. The caller releases the mutex and lowers the size again with another thread.
Growth still waits for the first thread.

**Test.** `AppendsAndSendfileFinishDuringRemoteTruncations` hung in 3 of 9 runs without the fix, and in none of 24 with it.
The tester's script hung in 7 of 9 runs before, and in none of 4 afterwards.

**Cost.** Calls on the file wait 100 ms when the race occurs. Not measured.
