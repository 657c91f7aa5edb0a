# uid 0 without capabilities passed `fs.protected_hardlinks`

**Found by** an independent tester (a model), in a review of [another fix](link-of-replaced-name.md).

**Symptom.** If the source of a `link` was replaced twice, last by another user's file of mode 0600, the call linked that file.

**Cause.** The kernel never sees that replacement. The daemon's own check took uid 0, and the root of a user namespace, for privileged.

**Fix.** For another user's file, such a caller needs `CAP_FOWNER` in the daemon's user namespace. Other callers' groups are confirmed as for a `CREATE` of an existing name. An unconfirmed call gets `ESTALE`.

**Cost.** That `ESTALE` is false for the root of a user namespace that has its capabilities.

**Test.** `MountLinkReplacementTest.RootNeedsItsCapabilitiesForAnotherUsersFile`.
