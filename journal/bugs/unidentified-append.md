# An unidentified `RWF_APPEND` overwrote another mount's append

Found by a review. It is the remainder of [an earlier bug](calls-without-upcalls.md).

**Cause.** The `WRITE` equals that of a plain write at the kernel's size. The daemon needs the call's flags from `/proc`, and it ignored the registers of every 32-bit call.

**Fix.** On x86-64, it translates the i386 numbers of `pwritev2` and `open_by_handle_at`. No native call has those numbers, and the descriptor and the flags are in the same arguments.

**Open.** Other PID namespaces, callers that the daemon may not trace, 32-bit AIO and io_uring, and 32-bit calls on other architectures.

**Attempt.** Each unidentified write at the kernel's size got the rule of io_uring: it is stored at once, or fails with `EAGAIN`. It was undone, because it harms plain writes.
With two daemons in their own PID namespaces, on a loaded machine:

| Case | Without the rule | With it |
| --- | --- | --- |
| `RWF_APPEND` after a remote append | Overwrites it | `EAGAIN` |
| `pwrite` over that append | Succeeds | `EAGAIN` |
| Two mounts each truncate and write one file 300 times | No error | 218 of 600 writes give `EAGAIN` |
| 2,000 sequential writes of 4 KiB, three runs | 42 to 46 MB/s | 1.6 to 1.9 MB/s |

**Test.** `AppendFlagOfA32BitCallKeepsARemoteAppend`, and `KnownIssueUnnamedWriterTest` for what is open.

**Cost.** Two comparisons per inspected call. Not measured.
