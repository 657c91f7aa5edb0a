# A lock on another file left a mapping with an old size or old pages

**Found by** an independent tester (a model).

**Symptom.** Under a separate lock file, a writable mapping read zeros in place of another mount's appended record, and a store to that record was lost although `msync`
succeeded. A read-only mapping of a small file, and any descriptor of a file with a revoked mapping, kept old bytes.

**Cause.** Two mechanisms shared the work after a grant. The client dropped the pages of files with a registered mapping, but did not refresh `i_size`, to which the kernel cuts
each fill and write-back. `src/vfs` did both, but only for descriptors without direct I/O, although mappings and `sendfile` use pages with any descriptor.

**Fix.** A grant refreshes the size and the pages of every open inode that has ever had a page, unless it is sealed or a running program. Any other inode gets the current size in
its first `READ` after the grant. Refreshing those at once would cost one query per open file and lock, and a client may have 50,000.

**What remains.** If the very first access to a mapping lies in a page beyond the old size, the kernel sends no upcall, and raises `SIGBUS` until the next poll.

**Cost.** One query per such inode and lock, usually from the cache. Not measured.

**Tests.** `MountLockedMappingTest`.
