# `read` into a shared mapping lost data

Found by an independent tester (a model).

**Symptom.** 8 of 10 published outputs were corrupt when four processes each read into their part of one mapping.

**Cause.** A direct `READ` pins its buffer. An `open` or `mmap` of the output evicts those pages, and the kernel copies
the reply into the evicted ones.

**Fix.** If `/proc` shows the buffer in a shared mapping, the daemon first stores the bytes there with
`process_vm_writev`, until it can read them back. The first version checked only while its own mount had mappings, and
so missed an output on another mount. Caching all reads was rejected, because `O_RDWR` descriptors need direct I/O.
Holding the eviction's write-back fails, because the pages are pinned long before the `READ` is sent.

**Open.** `/proc` shows no buffer for AIO, io_uring, 32-bit calls or callers that the daemon may not trace
(`AsyncReadIntoAMappingIsLostWhenTheFileIsMappedAgain`). Refusing all of those would fail reads into private memory too.

**Test.** `ReadIntoAMappingSurvivesOpensOfTheMappedFile`.

**Cost.** Direct reads of 4 KiB are [half as fast](inode-sizes.md#cost).
