# A wrong clock let an abandoned write overwrite its rerun

Found by an independent tester (a model).

**Symptom.** With one server's clock 12 s ahead, a cut-off job that was blocked in its exit overwrote the file that its
rerun had truncated, synced and published.

**Cause.** The [fence](bug-exiting-writer-overwrites-rerun.md) compared the truncation's time with the client's estimate
of the servers' time at the write.

**Fix.** An abandoned write is stored only if its writer had seen the last truncation. The estimate now decides only
whether a refused write blocks publication. Bounding the estimate by the partition's own replies was rejected: a leader
with a slow clock can still stamp the truncation.

**Test.** `WrongClockDoesNotLetAnAbandonedWriteOverwriteTheRerun`,
`AbandonedWriteAfterAnUnseenTruncationBlocksPublication`.

**Cost.** A process that writes and exits in an outage loses that write if another client truncated the file before the
outage and after the process's last call on it. The file then cannot be published.
