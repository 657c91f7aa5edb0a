# A failed AIO write truncated the file

Found by an independent tester (a model).

**Symptom.** It erased another mount's synced append in 10 of 10 rounds.

**Cause.** After a failed write beyond its size, `fuse_direct_IO` truncates the file to that size. The `SETATTR` equals
that of `ftruncate`.

**Fix.** Only `ftruncate` first reads `security.capability`, so a truncation without that read is refused. This needs
neither root nor a thread id, unlike a check of `/proc/TID/stack`. The first version let a write-back, which can name a
thread, cancel the read, so 24 of 1,611 real truncations failed. It also trusted the read of a refused `chown`, so a
caller in `io_submit` is now always refused.

**Open.** A caller that `/proc` does not show can still truncate, with a write that fails on its buffer after another
read of that attribute (`UnnamedCallerTruncatesWithAnUnreadableBuffer`).

**Test.** `FailedWriteKeepsARemoteAppend`.

**Cost.** Not measured: one read of `/proc` per `ftruncate`.
