# `munmap` returned before its pages were committed

**Found by** two independent testers (models), on Linux 7.3.

**Symptom.** After `munmap`, an `open` on another mount read old bytes. It took a lock on an unrelated file of the first mount, or the death of its daemon during the call.

**Cause.** A write-back was answered once it was buffered if the client had itself asked for one, or if it had no new bytes. A `munmap` in that time shares the requested write-back,
and a successor finds the bytes of a repeated one already buffered.

**Fix.** Every write-back is answered after its commit.

**Cost.** An eviction writes back one page at a time, so a lock now pays a commit for each of up to 16 modified pages, after which the rest is sent together. Not measured.

**Test.** `UnmappingStoresWhileAnotherThreadUsesALock`.
