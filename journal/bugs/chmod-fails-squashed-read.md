# A chmod gave a root-squashed reader EIO

**Found by** an independent tester (a model), as a regression of the [permission check](squashed-chunk-read.md).

**Symptom.** While root switched a file between 0600 and 0644, about one read in a thousand failed with `EIO` instead of `EACCES`.

**Cause.** The server refuses by reporting the chunk as deleted. If the mode changed back before the client read the extents again,
the file appeared to reference a deleted chunk.

**Fix.** The client concludes that only if the file's change time is the same in both replies. A released client can still get `EIO`
for such a refused read: any other error would make it wait until the mode changes.

**Test.** `ReadRetriesAChunkThatWasRefusedBeforeAnAttributeChange`.

**Cost.** The read of a chunk that is really missing repeats while the file changes between attempts.
