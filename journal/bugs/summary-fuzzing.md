# Bugs found by fuzzing

## A file could delete the chunk of another file

**Symptom.** A client wrote an extent that named a chunk of another file into its own file, and then overwrote or truncated
it. The other file's data was deleted. With a modified client, a key that squashes root could thus destroy a file of root,
which `docs/security.md` rules out.

**How it was found.** The first `client_requests` target ignored every `missing_chunk` defect, because a client may write any
chunk id. Justifying that exception led to the deletion path. Once the exception was limited to files that the run had
written, the target reported the bug within its first 20 inputs.

**Cause.** A partition cannot check the owner of a chunk, which only the chunk group knows. It counted references per file,
but `DeleteChunksRequest` carried only the chunk's id.

**Fix.** The garbage queue and the request carry the file, and the chunk group keeps a chunk that has another owner. The file
is part of the queue's key, or a foreign entry could replace the owner's and leak the chunk. Checking the owner at each write
would have cost a round trip on the write path. Test: `FileCannotFreeTheChunkOfAnotherFile`.

**Why earlier tests missed it.** They used the client library, which references only chunks that it uploaded for that file.

## Log recovery aborted on frames with valid checksums

**Symptom.** The `forged_log` target ended in three ways within its first few thousand inputs:

| Content with a valid checksum | Result |
| --- | --- |
| A record of an unknown type. The same code handled an entry after a gap, and a compaction beyond the last entry | A failed check |
| A frame length far beyond the file. The end of the previous segment went to the same read | An allocation of that size |
| A checkpoint whose last index is below its base | `std::length_error` |

The server would have aborted at every start without naming the file. Reported damage instead sets the data aside and
recovers it from the other replicas.

**Cause.** Recovery took a valid checksum for proof that the content is consistent. A defect in the writer, or memory that
is corrupted before the checksum is computed, breaks that. No run has produced such a log by itself.

**Fix.** The catalog returns the violated rule: the writer still aborts, and recovery reports damage. Reads are limited to the
size of the file. Tests: `FrameThatContradictsTheEarlierOnesIsRefused`, `SegmentEndFarBeyondTheFileIsRefused`,
`CheckpointThatEndsBeforeItsBaseIsRefused`.

**Why earlier tests missed it.** They changed bytes, so the checksum always failed first.
