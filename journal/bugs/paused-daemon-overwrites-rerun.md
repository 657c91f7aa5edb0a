# The buffered writes of a paused daemon overwrote a rerun

Found by an independent tester (a model).

**Symptom.** A daemon was paused for 8 s, during which a rerun truncated and published its files. Its buffered writes
then overwrote them.

**Cause.** Overdue writes became conditional only if their process might have exited.

**Fix.** Every overdue write is conditional on the absence of a later truncation. Mapped stores whose write-back starts
after the outage have no known age, and needed [another fix](late-write-back-overwrites-rerun.md).

**Test.** `BufferedWriteDoesNotOverwriteTheRerun`.

**Cost.** Not measured.
