# An empty output of the library was `abandoned` after a clean exit

**Symptom.** A program created a file with `prepares_writes`, wrote nothing and exited. Renames of the file and its directories then gave `EIO`. An independent tester (a model) found it.

**Cause.** `drain_writes`, which a `BlockingFile` runs at its end, released a registration only after a write.

**Fix.** It always does, unless a mount has a writable descriptor of the file. It costs nothing.

**Test.** `DrainReleasesTheRegistrationOfAnEmptyOutput`.
