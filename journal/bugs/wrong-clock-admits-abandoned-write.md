# A wrong clock let an abandoned write overwrite its rerun

Found by an independent tester (a model).

**Symptom.** With one server's clock 12 s ahead, a cut-off job that was blocked in its exit overwrote the file that its
rerun had truncated, synced and published.

**Cause.** The [fence](exiting-writer-overwrites-rerun.md) compared the truncation's time with the client's estimate
of the servers' time at the write.

**Fix.** The write is stored only if its writer had seen the last truncation, or if the leader's monotonic clock proves
that the truncation came first. The estimate decides only whether a refused write blocks publication. The first attempt
had no such proof, and lost the write of a second rank that had opened one output with `O_TRUNC`. Exempting running
processes from the fence then let a blocked `close` overwrite its rerun.
A write-back of a mapping gets no such proof, because the time of its stores is unknown.

**Test.** `WriteBackAfterATruncationDoesNotOverwriteTheRerun`,
`WrongClockDoesNotLetAnAbandonedWriteOverwriteTheRerun`,
`UnseenEarlierTruncationDoesNotDiscardAWriteInAnOutage`.

**Cost.** Each replica keeps 4,096 truncations in memory. The proof fails after a restart of the leader, or if the
truncation preceded the write by less than a tenth of the outage, because clock rates may differ by 10%. The write is
then lost, with an error (`LongOutageHidesThatATruncationPrecededTheWrite`).
