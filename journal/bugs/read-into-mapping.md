# `read` into a shared mapping lost data

Found by an independent tester (a model).

**Symptom.** 8 of 10 published outputs were corrupt when four processes each read into their part of one mapping.

**Cause.** A direct `READ` pins its buffer. An `open` or `mmap` of the output evicts those pages, and the kernel copies
the reply into the evicted ones.

**Fix.** If `/proc` shows the buffer in a shared mapping, the daemon first stores the bytes there with
`process_vm_writev`, until it can read them back. The first version checked only while its own mount had mappings, and
so missed an output on another mount. Caching all reads was rejected, because `O_RDWR` descriptors need direct I/O.
Holding the eviction's write-back fails, because the pages are pinned long before the `READ` is sent.

**Regression.** A tester found that a read into a mapping with only `PROT_WRITE` gave `EIO`, because `process_vm_readv`
requires `PROT_READ`. Those bytes are now read back through `/proc/PID/mem` (`ReadFillsAMappingWithoutReadPermission`).
That needs `FOLL_FORCE`, so the error should remain on a kernel that restricts `proc_mem.force_override` (not tested).

**AIO.** The buffer is that of the last request in the `io_submit` that covers the offset. An earlier one may be complete,
and its buffer reused (`AioReadIntoAMappingSurvivesOtherMappings`). If such an earlier one reads into a mapping of this mount, the
reads fail (`AioReadsOfTheSameBytesIntoAMappingFail`).

**io_uring (3d2d5bb, reverted).** The daemon took the buffer of the only entry in the caller's submission ring that could cover the offset.
But the kernel copies an entry at submission, so the ring holds completed requests and may lack the pending one. Two independent testers
(models) found these effects:

- After the ring had wrapped, the daemon wrote into the buffer of a completed read, over synced stores.
- A completed entry with a reused descriptor number hid the pending one, so data was still lost.
- Beside one idle SQLite database, reads into private memory fell from about 10,000 to between 200 and 1,100 per second.

**Open.** `/proc` shows no buffer for io_uring, 32-bit calls or callers that the daemon may not trace
(`IoUringReadIntoAMappingIsLostWhenTheFileIsMappedAgain`). Refusing all of those would fail reads into private memory too.

An `O_DIRECT` read of a local file into the mapping loses data too: 6 of 10 outputs in a tester's run
(`DirectReadOfALocalFileIsLostWhenTheOutputIsMappedAgain`). The daemon gets no upcall for that read, and the kernel's
source showed no remedy. `invalidate_inode_pages2` ignores references to a page, and `fuse_file_mmap` calls it for every
descriptor with direct I/O, without asking the daemon. `invalidate_mapping_pages` keeps referenced pages, but also all
mapped ones, so it cannot replace the daemon's own evictions.

A rough patch avoided the drops instead. Four processes each read a local file with `O_DIRECT` into a part of one output:

| While the file has an `O_RDWR` descriptor, a further `OPEN` | Corrupt outputs of 60 |
| --- | --- |
| Is unchanged | 49 |
| Keeps the pages | 33 |
| Also gets no direct I/O, once a page has been read | 3 |
| Also gets no direct I/O at all | 0 |

None is on main. Keeping the pages hides other mounts' writes from that `open`, because a change time does not show whose
commit advanced it. Without direct I/O, the kernel splits `RWF_APPEND` at a page boundary, and an extending `write` keeps
the padding over a remote append. Those would affect far more programs. A second `mmap` of the first descriptor, a lock
and any `ftruncate` that changes the size would still drop the pages.

The read of `/proc/PID/pagemap` takes the caller's mmap lock. So a direct `read` waits while another thread of its process
is blocked in an `mmap` (`DirectReadWaitsForABlockedMmapOfItsProcess`). Answering without the check could lose the data.

**Test.** `ReadIntoAMappingSurvivesOpensOfTheMappedFile`.

**Cost.** Direct reads of 4 KiB are [half as fast](../inode-sizes.md#cost). Each now goes through `/proc` and a worker
thread. A tester's medians of 2,000 reads, in two runs on a loaded machine:

| Read | Before | After |
| --- | --- | --- |
| 4 KiB into private memory | 12 µs | 30 to 37 µs |
| 8 KiB into anonymous shared memory, which needs no repair | 13 µs | 351 to 377 µs |
