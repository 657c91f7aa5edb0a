# An unidentified write at the end of a file fails or loses its buffer

**Found by** an independent tester (a model). **Open.**

**Symptom.** From another PID namespace, a `pwrite` at the known size gives `EAGAIN` after another mount's write to any range. If that mount writes to the same range while the bytes are buffered, they are discarded, and the file is marked.

**Cause.** The kernel does not pass `RWF_APPEND`, and the daemon cannot read this caller's flags from `/proc`. It therefore accepts such a write only while an append and a write at that offset would be the same.

**Tried.** Storing each such write before it returns, as `store_at_end` does for asynchronous ones, ended the lost buffer in the tester's script and passed the simulator. It makes every sequential write of such a caller synchronous.
It is not in the tree: `MountIoErrorLogTest` loses its write through this bug and needs another trigger, and the `other_pid_namespace` runs of `MountMappedStoreTest.Blocked*` expect a write to be buffered during an outage. It does not end the `EAGAIN`.

**Test.** `KnownIssueUnidentifiedWriteTest`.
