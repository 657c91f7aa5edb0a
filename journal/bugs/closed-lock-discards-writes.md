# A closed lock discarded later writes to its file

Found by an independent tester (a model).

**Symptom.** A reader with a shared lock exited during a network cut. Another process's later write to that file was lost,
with `EIO`.

**Cause.** The unlock was still waiting for a server, so the write carried the lease, which then expired.

**Fix.** Once every owner has requested an unlock, only write-backs carry the lease.

**Test.** `WriteAfterAnUnlockRequestSurvivesTheExpiry`.

**Cost.** None. With over 16 owners of one file, writes still carry the lease until their unlocks complete.
