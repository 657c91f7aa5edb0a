# An unlock did not store mapped stores to other files

Found by an independent tester (a model).

**Symptom.** Jobs that incremented a mapped counter under a separate lock file lost half of their increments.

**Cause.** The unlock waited for the buffers of other files, but not for their pages.

**Fix.** An exclusive unlock also writes back the pages of each file that was opened by a thread that took the lock or
opened its descriptor. Doing that for all files lost unrelated processes' direct reads into their mappings. Keeping only
the last locking thread of each file missed the stores if another owner locked another byte, or `flock(1)` took the lock.
The rule [now covers whole processes](fence-decided-at-commit.md).

**Test.** `UnlockStoresTheMappedStoresToAnotherFile`, `MountUnlockMappingTest`. `KnownIssueUnidentifiedUnlockTest` shows that
the files of other PID namespaces are skipped.

**Cost.** Not measured: those pages are dropped, and read again.
