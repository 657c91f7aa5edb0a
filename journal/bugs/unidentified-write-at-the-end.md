# An unidentified write at the end of a file failed or lost its buffer

**Found by** an independent tester (a model).

**Symptom.** From another PID namespace, a `pwrite` at the known size gave `EAGAIN` after another mount's write to any range. If that mount wrote to the same range while the bytes were buffered, they were discarded, and the file was marked.

**Cause.** The kernel does not pass `RWF_APPEND`, and the daemon cannot read this caller's flags from `/proc`. A `WRITE` at `i_size` may therefore be an append or a write at that offset.
The two differ once another client has changed the size, before the call or while its bytes are buffered.

**Fix.** It has three parts.

1. Such a write is stored before it returns, on the condition that the file has that size. No later change can conflict with it.
2. The mount holds a [size watch](../../docs/sessions.md#size-watches). Another client's change returns only after `i_size` has followed it, so a later call has the right offset in either meaning.
3. A write that still finds a larger size is concurrent with the extension. If its range is a hole, it is ordered first, where both meanings agree. The mount first asks the leader whether the watch has had a gap.
   A [truncation since then](unidentified-append-leaves-hole.md) refuses the write.

| Rejected | Why |
| --- | --- |
| Write into any hole, without a watch | An `RWF_APPEND` would land in the hole of an extension that had long returned |
| `EINTR` instead of `EAGAIN` | Python and Go repeat the call, and C's stdio does not |
| `FOPEN_PARALLEL_DIRECT_WRITES`, to tell an append by its exclusive lock | `fuse_dio_wr_exclusive_lock` takes that lock for every write beyond the end |
| A watch for every writable descriptor, for io_uring | Each publication would take one more round trip, and every stopped mount would delay the writers of its open files. io_uring reports `EAGAIN` to programs that expect it |

**Cost.** Each sequential `write` of an unidentified caller takes a commit. Synchronous writes of 4 KiB [were 70 times slower](syncfs-stores-nothing.md) than buffered ones. Its writable `open` takes one more round trip.
Another client's write to that file waits for two messages and a query, or once for 3 s if the mount is stopped.

## What remains

Let two hosts each start such a write at the size 0 before either daemon has an upcall. One is stored first. The other must then overwrite it if it is a plain write, and follow it if it is an append.
Its `WRITE` is the same in both cases, and the kernel has chosen the offset before the daemon could delay anything. So it gets `EAGAIN`. The same holds beside a concurrent truncation, and after a gap in the watch.

A third client can see an extension before the watcher has acknowledged it. An `RWF_APPEND` that starts only then, and before that acknowledgement, is still ordered before the extension.

**Tests.** `MountUnidentifiedWriteTest`, `SizeWatchTest`, and for the remainder `KnownIssueUnidentifiedWriteTest`. The simulator no longer accepts a lost buffer, nor `EAGAIN` from a write that overlaps no other change.
