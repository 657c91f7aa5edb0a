# An unlock did not store mapped stores to other files

Found by an independent tester (a model).

**Symptom.** Jobs that incremented a mapped counter under a separate lock file lost half of their increments.

**Cause.** The unlock waited for the buffers of other files, but not for their pages.

**Fix.** An exclusive unlock also writes back the pages of each file that the locking thread has opened. Doing that for
all files lost unrelated processes' direct reads into their mappings.

**Test.** `UnlockStoresTheMappedStoresToAnotherFile`.

**Cost.** Not measured: those pages are dropped, and read again.
