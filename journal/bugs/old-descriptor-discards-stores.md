# A descriptor with an old error discarded another's stores

**Symptom.** After a refused write and an `accept`, a new mapping's `msync` gave the old error and lost its store, because an older descriptor had been mapped too. An independent tester (a model) found it.

**Cause.** The kernel names any mapped descriptor in a write-back, and the client refused the page with that descriptor's error.

**Fix.** Only a revocation refuses a write-back of the page cache. It costs nothing.

**Test.** `WriteBackThroughADescriptorWithAnOldErrorIsStored`.
