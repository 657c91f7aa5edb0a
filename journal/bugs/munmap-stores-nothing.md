# `munmap` stored nothing, and `open` committed page by page

Found by an independent tester (a model).

**Symptom.** With a second mapping, stores were lost with the daemon after `munmap`. Without one, an `open` of a file
with 128 MiB of stores took 25 s.

**Cause.** A write-back was committed only if the descriptor that it named was closed. An eviction writes one page at a
time.

**Fix.** Every write-back is committed, also during an eviction, which a `munmap` may overlap. After 16 single pages the
daemon calls `sync_file_range` on the file, so the rest arrives in large upcalls. That `open` then took 1.4 s. A refused
write-back is recorded as a lost write and answered with success: after an error the kernel skips `FLUSH`, so `close`
would keep its locks.

**Open.** A process with a modified mapping cannot exit during an outage, now also if its descriptor is open
(`KilledProcessWithAModifiedMappingWaitsForServers`). `fuse_vma_close` waits uninterruptibly, and no upcall says that
its process was killed.

**Test.** `UnmappingStoresWhileAnotherDescriptorIsMapped`, `OpenDoesNotCommitEachModifiedPage`,
`CloseReportsTheLossAndReleasesLocks`.

**Cost.** `msync` is [unchanged](../inode-sizes.md#cost).
