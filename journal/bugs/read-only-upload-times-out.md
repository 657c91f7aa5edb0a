# A large write with a read-only key timed out

**Found by** an independent tester (a model).

**Symptom.** It gave `kUnavailable` after the whole timeout, and a small one `kNotPermitted` at once.

**Cause.** The client retried the refused upload on other chunk groups.

**Fix.** It returns that refusal.

**Test.** `ReadOnlyKeyIsRefusedALargeWriteAtOnce`.
