# A blocked rename outlasted the lock on its file

Found by an independent tester (a model).

**Symptom.** A library client's `rename` or `link` of its locked file waited through a 17 s network cut, and then published
the next holder's half-written file.

**Cause.** The lease was confirmed only before the first attempt.

**Fix.** The locks on the published file join the call's [origin](fence-decided-at-commit.md), so each attempt ends
with the lease.

**Test.** `BlockedRenameDoesNotOutlastTheLock`, `BlockedLinkDoesNotOutlastTheLock`.

**Cost.** Not measured: while a client has a lock, each rename looks its source up.
