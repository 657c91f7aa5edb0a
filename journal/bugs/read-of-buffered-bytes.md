# Reads of buffered bytes gave zeros and misordered times

The order of times was found by an independent tester (a model), and the zeros by a model that read the code.

**Symptom.** An output was older than an input that its writer had read. A read that overlapped a truncation returned
zeros that the file never had.

**Cause.** A read laid a copy of the buffer over committed bytes from a later instant. Buffered bytes get their time
only at the commit.

**Failed fix.** Every such read first stored the buffer. GNU ld alternates 9,247 times between writing and reading its
output, and a tester measured 21 to 25 s for a static link, against 2.1 to 2.4 s before.

**Fix.** A descriptor reads its own buffered writes without a commit, unless the file changes during the read. The
client then stores them before it creates an object or commits a later write to another file, waiting up to 2 s. Other
descriptors still store the buffer first.

**Test.** `FileReadsItsOwnBufferedBytesWithoutACommit`, `BufferedBytesThatWereReadAreStoredBeforeLaterOutputs`,
`OutputIsNotOlderThanBufferedBytesThatItsWriterRead`, `ReadThatOverlapsATruncationReturnsNoZeros`.

**Cost.** A commit for a read of another descriptor's buffered bytes. A process that reads back its own unflushed bytes
can still write an older output through another mount, or while the input's partition is down.
