# A synchronous write is refused after a truncation during its outage

Found by a history checker, and traced by an independent tester (a model). Open.

**Symptom.** An `O_SYNC` or `O_DIRECT` write waited over 3 s, another client truncated the file to zero, and the write gave `EIO`. Release 41a3df7 stores it.

**Cause.** Such a write passes through the buffer, so the [fence on overdue writes](paused-daemon-overwrites-rerun.md) applies to it.

**Fix.** None was tried: without the fence, a cut-off job's blocked write would overwrite its rerun.

**Test.** `KnownIssueUnseenTruncationTest`.
