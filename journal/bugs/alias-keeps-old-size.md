# A file's other inodes on the same mount kept an old size

**Found by** an independent tester (a model).

**Symptom.** From another PID namespace, a file was open through one name and resized through another. `sendfile`, `copy_file_range` and `FIONREAD` on the first descriptor then stopped at the old size,
and a `write` there gave `EAGAIN`, until the next poll.

**Cause.** Each name has its own inode and `i_size`. The leader does not report a mount's own changes to its [size watches](../../docs/sessions.md#size-watches), and nothing else resized the other inodes.

**Fix.** A write, an `fallocate`, a truncation and a truncating `CREATE` resize the file's other inodes before their reply, as a watch does: those with a readable descriptor or a watch.
An `open` queries the size again if another inode is writable, because a buffered write may have followed its first query. The flag that refused writes after such a change is gone.

**Cost.** Only while the file is open through two names. Each change that may resize it then takes up to two more queries, and waits for the other inode's lock.
On a loaded host, a buffered extending write took 0.28 ms instead of 0.09 ms, and an append 5.2 ms instead of 2.4 ms. Two threads that resized the file through both names made a fifth of their former calls.
If the resize is blocked, as in an outage, each such change waits 1 s and then returns without it. That is the [limit of a watch](../../docs/mount-limits.md#calls-that-the-kernel-does-not-report) too.

**Tests.** `MountAliasSizeTest`, and for the outage `KnownIssueUnidentifiedWriteTest.OtherNameKeepsItsSizeWhileQueriesAreUnanswered`. None has the truncating `CREATE` or the race with an `open`.

A second tester (a model) showed that, without direct mappings, the resize of an alias waited behind the size lease of the truncation itself: 9 of 15 truncations took 1 s, and blocked other mounts' appends.
The aliases now use that lease, and the tester's script had no stall in 57. No test in the suite shows it. On such a mount, two loops of `pwrite` through two names also fell from about 6,500 calls in 2 s to 118, which was not traced.
