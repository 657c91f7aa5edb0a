# An unidentified `ftruncate` succeeded, and kept another mount's earlier write

**Found by** an independent tester (a model).

**Symptom.** Mount A had buffered a write beyond the end of a file. On mount B, a caller from another PID namespace truncated the file to its previous size. The call returned 0, and the write survived.

**Cause.** [Rule K8](../kernel-rules.md) turns such a truncation into a no-op if the file has that size. It compared only the stored size, and a no-op runs no barrier.

**Fix.** The comparison follows a barrier. From Linux 6.6 on that runs in the `GETXATTR` before the truncation, so the size is refreshed and the truncation is real. On an earlier kernel it runs in the
`SETATTR`, which then gives `EAGAIN` once.

**Cost.** While the file is open for writing here and another client has buffered writes, an unidentified `chown`, `fallocate` or read of `security.capability` also waits for them.

**Test.** `TruncationToTheKnownSizeRemovesABufferedRemoteWrite`.
