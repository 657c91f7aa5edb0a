# Concurrent slow opens of one file can give `ESTALE`

**Found by** the simulator (`mounts` 66000296, which still fails at 7c90632e).

**Symptom.** Four writable opens of one file, from another PID namespace, waited through a 15 s pause of their daemon. Their retries waited through a second pause of 9 s, and two of them gave `ESTALE`.

**Cause.** A [slow open](slow-open-uses-the-retry.md) gives `ESTALE` once, and the kernel repeats it only once.
The client recognizes an unidentified retry by a record of the file, and keeps one record for each file. The other retries count as first attempts, so a second wait of 3 s gives them `ESTALE` again.
Such a retry also lacks the condition of its first wait, as in [a related bug](open-takes-wait-of-retry.md).

**Open.** `KnownIssueOpenRetryTest.SecondOfTwoSlowRetriesIsStaleAgain` shows it. The checker is not relaxed, and `mounts` 68000254 has the same symptom.
No fix was tried. A queue of records for each file would recognize each retry, but each record that no retry takes could fail an unrelated open, as in that related bug.
