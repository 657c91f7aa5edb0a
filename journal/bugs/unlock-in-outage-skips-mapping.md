# An unlock during an outage left the mapped stores of an expired holder

Found by an independent tester (a model).

**Symptom.** A lock expired during an outage, and its holder unlocked before the reconnection. A later `msync` overwrote
the next holder's bytes.

**Cause.** The unlock collects the pages of descendants, and those under a shared lock, only if the lease is marked as
expired. That takes a server's reply.

**Fix.** It collects them whenever the lease may have expired.

**Test.** `UnlockBeforeTheExpiryIsKnownDiscardsTheMappedStores`.

**Cost.** Not measured. Only an unlock with an unconfirmed lease writes more pages back.
