# A create on a dangling entry never returned

Found by an independent tester (a model).

**Symptom.** After a forced recovery, `open` with `O_CREAT` sent 500 mutations a second without end.

**Cause.** It repeated for as long as the existing object was stale.

**Fix.** It continues with a lookup, which fails if the same object is stale twice.

**Tests.** `StaleEntryTest.CreateOnADanglingEntryFails`, and on a mount
`PinnedRecoveryTest.CreateOnADanglingEntryFailsAndDoesNotBlockItsDirectory`.

**Cost.** None.
