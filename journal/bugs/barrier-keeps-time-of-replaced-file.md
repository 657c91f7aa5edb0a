# A waiting rename published the file that replaced its source

Suspected from the code by an independent tester (a model), and then reproduced.

**Symptom.** A rename waited for a disconnected writer. A rerun replaced the source and wrote to it, and the rename published
that file empty.

**Cause.** The barrier kept the first file's change time, and ignores reports after that time.

**Fix.** A retry with that time is conditional on the objects from which it was taken. For any other object the barrier
starts again, [at most three times](replaced-source-starves-rename.md).

**Tests.** `WaitingRenameAlsoWaitsForTheFileThatReplacesItsSource`.

**Cost.** None.
