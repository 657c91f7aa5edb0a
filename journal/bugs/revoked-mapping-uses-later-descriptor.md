# A revoked mapping wrote through a later descriptor

**Symptom.** With `--page-cache`, the mapping of an evicted or revoked job changed its rerun's output once any process of that mount had opened the file with `O_RDWR`. `msync` and the rename succeeded.
An independent tester (a model) found it.

**Cause.** All mappings share the pages of one page inode, whose write-backs used the latest `O_RDWR` descriptor. That one was not revoked.

**Fix.** A revoked descriptor remains the page inode's writer while it is open or any writable handle exists, so the client rejects the write-backs and records a lost write.

**Test.** `RevokedMappingDoesNotWriteThroughALaterDescriptor`.

**What remains.** A write-back does not identify its mapping, so the stores of a later mapping on that mount fail too during that time ([limits](../../docs/page-cache.md#costs-and-limits)).
