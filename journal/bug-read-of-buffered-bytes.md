# Reads of buffered bytes gave zeros and misordered times

The order of times was found by an independent tester (a model), and the zeros by a model that read the code.

**Symptom.** An output was older than an input that its writer had read. A read that overlapped a truncation returned
zeros that the file never had.

**Cause.** A read laid a copy of the buffer over committed bytes from a later instant. Buffered bytes get their time
only at the commit.

**Fix.** The overlay is deleted. A read first stores the buffer if that affects its result.

**Test.** `OutputIsNotOlderThanBufferedBytesThatItsWriterRead`, `ReadThatOverlapsATruncationReturnsNoZeros`.

**Cost.** A commit for each read of bytes written in the last second. A tester measured 21 to 25 s for GNU ld to link a
static C++ program, against 2.1 to 2.4 s before (three runs each, on a loaded machine). ld alternates 9,247 times between
writing and reading its output; gold and lld take 0.2 s. The slowdown was attributed to this fix by reading, not by bisection.
