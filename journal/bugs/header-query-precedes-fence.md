# A write that waited for a SQLite header changed a rerun's output

**Found by** an independent tester (a model).

**Symptom.** A job wrote to an `O_RDWR` file whose start was still a hole, during a cut-off of 0.7 s. A rerun truncated the file 0.4 s later, and 19 of 576 published outputs had the first job's bytes.

**Cause.** The mount asked the servers whether the file is a database or a log before it passed the write to the client. That takes up to 1 s for each of two questions. The fence's callback saw no running change meanwhile.

**Fix.** The mount buffers the write first. It then asks, and waits for the commit if the answer is a match. A match that is already known makes the write synchronous, as before.

| Option | Finding |
| --- | --- |
| Start the fence's change before the question | The callback would then also wait for the kernel's evictions at the end of the write |
| Treat an unknown answer as a match | Each file's first write on a mount with any lock would cost a commit |

**Cost.** Not measured. The header's query stores the buffer first, so it now waits for this write instead of the previous one. If the first write to an unrecognized database is refused, it counts as a lost buffered write. It still returns the error.

**Test.** `WriteThatWaitsForTheHeaderDoesNotChangeItsRerun`.
