# An unidentified `ftruncate` succeeded, and kept another mount's earlier write

**Found by** an independent tester (a model).

**Symptom.** Mount A had buffered a write beyond the end of a file. On mount B, a caller from another PID namespace truncated the file to its previous size. The call returned 0, and the write survived.

**Cause.** [Rule K8](../kernel-rules.md) turns such a truncation into a no-op if the file has that size. It compared only the stored size, and a no-op runs no barrier.

**Fix.** From Linux 6.6 on, the `GETXATTR` before the truncation runs a barrier and then refreshes the size, so the truncation is a real one.

**What remains.** An earlier kernel sends that `GETXATTR` before every `write`, and the daemon does not refresh the size there. A barrier in the `SETATTR` was tried. The simulator showed a
deadlock: it waits for this mount's modified pages, which the kernel does not write back during a truncation.

**Cost.** While the file is open for writing here and another client has buffered writes, an unidentified `chown`, `fallocate` or read of `security.capability` also waits for them.

**Test.** `TruncationToTheKnownSizeRemovesABufferedRemoteWrite`.
