# The buffered writes of a paused daemon overwrote a rerun

Found by an independent tester (a model).

**Symptom.** A daemon was paused for 8 s, during which a rerun truncated and published its files. Its buffered writes
then overwrote them.

**Cause.** After the pause, the buffer's timer started the commit before the mount's timer had marked the writes as
overdue.

**Fix.** Each commit checks the age of the mount's blocks itself. That excludes a descriptor from another PID namespace,
and a commit that has started before the pause. Mapped stores whose write-back starts after the outage have no known
age, and still overwrite the rerun (`KnownIssuePausedDaemonTest`).

**Test.** `BufferedWriteDoesNotOverwriteTheRerun`.

**Cost.** Not measured: one pass over the sealed blocks per commit.
