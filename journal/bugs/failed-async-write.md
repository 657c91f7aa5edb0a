# A failed AIO write truncated the file

Found by an independent tester (a model).

**Symptom.** It erased another mount's synced append in 10 of 10 rounds.

**Cause.** After a failed write beyond its size, `fuse_direct_IO` truncates the file to that size. The `SETATTR` equals
that of `ftruncate`.

**Fix.** Only `ftruncate` first reads `security.capability`, so a truncation without that read is refused. This needs
neither root nor a thread id, unlike a check of `/proc/TID/stack`. The first version let a write-back, which can name a
thread, cancel the read, so 24 of 1,611 real truncations failed. It also trusted the read of a refused `chown`, so a
caller in `io_submit` is now always refused.

A caller that `/proc` does not show could still truncate, with a write that failed on its buffer after another read of
that attribute. For such a caller the read now refreshes the kernel's size, and a truncation to a size that the kernel
has had since then only sets the times. That is right for `ftruncate` too, which takes effect at the instant when the
file had that size. Refusing the ambiguous call was rejected, because it would fail `ftruncate(fd, 0)` of a shared log.

A tester found that such an `ftruncate(fd, 0)` then kept the record of a crashed writer, so the rerun could not publish. It is now a
real truncation if the file is empty (`TruncationOfAnEmptyFileClearsACrashedWriter`).

**Later.** [Rule K8](../kernel-rules.md) has replaced the filter, and closed these gaps. A failed write of such a caller can erase the first append to an empty file, within that truncation's round trip. Before Linux 6.6, each `write` reads the attribute, so the second rule is off. It is also off if the refresh
[waits 20 ms for the inode's lock](restored-old-size.md), which a `chown` or `fallocate` holds itself. Refusing the truncation then
failed real ones (`ConcurrentTruncationsAndAllocationsSucceed`).

**Test.** `FailedWriteKeepsARemoteAppend`, `WriteOfAnUnreadableBufferKeepsARemoteAppend`.

**Cost.** Not measured: two reads of `/proc` per `ftruncate`, and a query if they do not show the call.
