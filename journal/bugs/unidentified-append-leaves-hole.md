# An unidentified `RWF_APPEND` was stored in a hole at the old end

**Found by** the simulator (`mounts` seed 69000053 at 94dbefcb), and after a first fix by an independent tester (a model).

**Symptom.** A log that had only appends and truncations to zero began with 143 zeros. After the first fix, beside another mount's `ftruncate` to a larger size:

| Result | Rounds before | Rounds after |
| --- | --- | --- |
| Two appends succeed at one offset, and one is lost | 168 of 553 | 0 of 548 |
| An append overwrites a `pwrite` that has returned | 9 of 658 | 0 of 377 |
| An append appears where a reader has seen zeros | 158 of 505 | 0 of 497 |
| An append follows zeros after a truncation to zero | 39 of 512 | 0 of 318 |

**Cause.** An [unidentified write at the old end](unidentified-write-at-the-end.md) that found a larger file was stored at its offset if that range was a hole, as if it had preceded the extension.
Other clients could meanwhile truncate the file, fill the hole or read it. The first fix required the size and the time of the last truncation, which show neither of the last two.

**Fix.** The write is stored only while its offset is the size of the file, which the servers check in its log entry. The search for the hole remains, and only selects the error: `EINTR` instead of `EAGAIN`.

| Rejected | Why |
| --- | --- |
| Require the change time of the query that has found the hole | It prevents the loss. A read changes no time, so a reader could still miss the append |
| Acknowledge the extension only after the write | A third client can read the hole before that, and two such writers wait for each other |
| `EAGAIN` | Runtimes do not retry it on a regular file |
| A short write of 0 bytes | A program that ignores the count would lose its data |

**Tests.** `UnidentifiedAppendTest` and `UnidentifiedAppendHoleTest`, on the kernel model.

## Cost

A plain write from another PID namespace at the end of the file now fails with `EINTR` if another client extends the file beyond its range during the call. After its first `WRITE`, a larger call returns a short count instead.
Three such mounts each wrote 8 disjoint blocks of 4 KiB to a file. These are the files with an error, of 100. Before the fix there was none.

| Layout | Python's `os.pwrite`, which retries | C's `pwrite` without a retry |
| --- | --- | --- |
| One contiguous range per mount, in an empty file | 0 | 99 |
| Interleaved blocks, in an empty file | 0 | 1 |
| Contiguous ranges, after `ftruncate` to the final size | 0 | 0 |

C's stdio does not retry either. `ConcurrentWritersOfDisjointRangesSucceedIfTheyRetryAfterEintr` formerly had no retry.
`KnownIssueUnidentifiedWriteTest.WriteAtTheEndFailsBesideAWriteToALaterRange` shows the error. Avoiding it needs a protocol in which an extension waits for the watchers before its commit.
