# A repeated `key rotate --revoke` left the original key valid

**Found by** an independent tester (a model).

**Symptom.** The command failed during an outage of the control group. Its repetition exited 0, and a copy of the original key
still worked.

**Cause.** The command replaces the file and then revokes the key that it held. After the failure nothing recorded that key, so the
repetition revoked only the intermediate one.

**Fix.** Before the file changes, the authority's directory records the ids to revoke under the id of the new key. The next rotation
of that key inherits them. Revoking first was rejected: the holder would have no valid key for a moment, and clients would see errors.

A tester also read that rotating a symbolic link replaced the link, which left the revoked key in its target. The target is now replaced.
And a server that was added during the rotation of the authority got a key that older clients refuse. That is now refused, as its rotation is.

**Tests.** `KeyRotationTest.RepeatedRotationRevokesTheKeysOfFailedAttempts`, `KeyRotationTest.ReplacesTheTargetOfASymbolicLink`,
`KeyRotationTest.AddingAServerIsRefusedWhileClientsWouldNotTrustIt`.

**Cost.** One more synced file per rotation.
