# An `O_DIRECT` read returned cached bytes from beyond the end of the file

**Found by** an independent tester (a model).

**Symptom.** After another mount had rewritten a file as 10 bytes, a read of 20 returned those and 10 of the old content.

**Cause.** After a short direct read below `i_size`, `generic_file_read_iter` reads the rest from the page cache. The daemon updated the size only if the file had grown.

**Fix.** Before it answers such a `READ`, the daemon lowers `i_size` and evicts the pages. Only the first read after a truncation pays for that.

**Test.** `DirectReadReturnsNoCachedByteAfterARemoteTruncation`.
