# Reads of buffered bytes gave zeros and misordered times

The order of times was found by an independent tester (a model), and the zeros by a model that read the code.

**Symptom.** An output was older than an input that its writer had read. A read that overlapped a truncation returned
zeros that the file never had.

**Cause.** A read laid a copy of the buffer over committed bytes from a later instant. Buffered bytes get their time
only at the commit.

**Fix.** The overlay is deleted. A read first stores the buffer if that affects its result.

**Test.** `OutputIsNotOlderThanBufferedBytesThatItsWriterRead`, `ReadThatOverlapsATruncationReturnsNoZeros`.

**Cost.** Not measured: a commit for each read of bytes written in the last second.
