# A `stat` after a remote append discards an io_uring read into a mapping

Found by reading the code, and reproduced on two mounts.

**Symptom.** The read returns its full length, and the mapping keeps old bytes.

**Cause.** After a remote growth, `stat` evicts all pages, also if [a poll](calls-without-upcalls.md) has already raised the size.
The kernel then copies into [the evicted pages](read-into-mapping.md).

**Rejected.** Removing the deferred eviction leaves the same loss when `stat` is the first to see the growth. Removing both gives readers
the old bytes of a rewritten file at its new size.

**Attempt.** Without the deferred eviction of files that have page baselines, the test lost no bytes in its one run. That was undone: the first
loss above remains, and after a poll such a file would show its old bytes at the new size. Both follow from the code.

**Fix.** An io_uring request stays in the submission queue, which the caller has mapped, until its slot is reused. The daemon reads that queue, and stores the bytes in the mapping as it does for `read`.
A queue reuses its slots in order, so it cannot have lost the current request and kept an older one. If the entries for that byte disagree, or none is left, the read gives `EIO` if it may be into a mapping of this mount.
Before Linux 6.10 the queue is mapped with `VM_PFNMAP`, which `process_vm_readv` refuses. That version is from memory of the kernel's history, and was not tested.

**Cost.** Each `READ` of io_uring reads `/proc/PID/maps`, and the queues if the process has another writable shared mapping.

**Tests.** `MountPinnedPageTest`.
