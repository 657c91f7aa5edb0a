# ls of a half-moved directory never returned

Found by an independent tester (a model).

**Symptom.** After a forced recovery, the directory's link named a removed parent. `resolve_paths` repeated at 21,000
requests a second, and the mount has no timeout.

**Cause.** A chain that did not reach the root always counted as a concurrent change.

**Fix.** If the second collection confirms such a chain, it existed at one instant, and the result is `kNotFound`. That
covers a loop too.

**Tests.** `ForcedRecoveryTest.DirectoryWhoseLinkNamesARemovedParentHasNoPath`, and on a mount
`PinnedRecoveryTest.HalfMovedDirectoryWithARemovedParentIsListed`.

**Cost.** None.
