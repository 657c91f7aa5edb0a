# A client's own truncation revoked its slow `File`

Found by seed 71000459 of the workload `library`, on release 0.3.0.

**Symptom.** An `append` gave `kWriterRevoked`, although only its own client had truncated the file.

**Cause.** The first change of a `File` fails if it waits 3 s for its fence and the file was truncated to zero meanwhile. `FileWriter::acquire_fence` read the time of the client's own last truncation before that wait.

**Fix.** It reads that time after the wait, as the other two users of that rule do.

**Test.** `SurvivesAnOutageBesideATruncationOfItsOwnClient`.

Seed 314970427 of `coding` fails in the same function, but for another client's truncation. That is the [known limit](library-file-had-no-fence.md) of a `File` without a fence.
