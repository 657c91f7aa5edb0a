# Concurrent slow opens of one file can give `ESTALE`

**Found by** the simulator (`mounts` 66000296, which still fails at 7c90632e).

**Symptom.** Four writable opens of one file, from another PID namespace, waited through a 15 s pause of their daemon. Their retries waited through a second pause of 9 s, and two of them gave `ESTALE`.

**Cause.** From the trace and the code, and not confirmed by a change. A [slow open](slow-open-uses-the-retry.md) gives `ESTALE` once, and the kernel repeats it only once.
The client recognizes an unidentified retry by a record of the file, and keeps one record for each file. The other retries count as first attempts, so a second wait of 3 s gives them `ESTALE` again.
Such a retry also lacks the condition of its first wait, as in [a related bug](open-takes-wait-of-retry.md).

**Open.** No fix was tried, and there is no test. The checker is not relaxed.
