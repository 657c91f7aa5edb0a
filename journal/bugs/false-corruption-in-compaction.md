# A read during compaction reported an intact file as corrupt

Found by an independent tester (a model).

**Symptom.** `read_file` of 256 MiB gave `kCorrupt` on a slow link.

**Cause.** It took 8 deleted chunks at one change time for corruption. Compaction replaces one window after another
without changing that time, and each attempt fetched the whole file again.

**Fix.** A read keeps the extents that it has fetched. It reports corruption only if extents that it read after a
chunk's deletion still reference that chunk.

**Test.** `ReadFinishesWhileOneChunkAfterAnotherIsCompacted`.

**Cost.** Not measured: a hash table entry per extent of a read.
