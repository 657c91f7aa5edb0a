# A lock that was released under a revoked key was held for ever

Found by an independent tester (a model).

**Symptom.** A job unlocked or closed a file after its mount's key was revoked. Once the mount had a new key, it renewed the lease of a lock that no process had.

**Cause.** The refused unlock was not repeated. Reading the code showed a second path. A client whose key is refused for a lease period treats its locks as expired, and sent no unlock for them.
The partition keeps a lapsed lease until a conflict, so the next lock in that partition renewed the old ones too.

**Fix.** An unlock, the reversal of a grant, and a request whose first outcome is unknown are repeated every 100 ms while the key is refused. Their callers, and those queued behind them, get `EPROTO` at once.
After an expiry that the client has only assumed, the unlock succeeds and is sent in the background.

**Tests.** `MountRevokedKeyTest`.
