# An append raised the kernel's size after the daemon had lowered it

Found by `CachedReadsGetNoZerosDuringAppendsAndTruncations`, which failed 87 of 120 runs on a loaded machine with Linux 7.3.

**Symptom.** After another mount's truncation and a local append, a cached `read` returned zeros beyond the end of the file.

**Cause.** Such an append has the kernel's old size as its offset, so its caller raises the size beyond the end of the file. Before the daemon lowers it again,
it waits until that caller has run or sleeps. Recent kernels invalidate the written range after the reply and before they raise the size.
The caller can therefore sleep on the page of a held `READ`, and raise the size after that page has got its padding.
This was inferred from the kernel's source and from traces of the daemon. In each of three, a `READ` of that page directly followed the reply.

**Fix.** The reply to an append that ends beyond the file waits, under the inode's mutex, until no cached read is in progress.
Each later reader then waits in its `GETATTR`, where it locks no page, until the size is lowered.

**Open.** By the source, the race remains if the wait ends after its 50 polls, if a `READ` follows no `GETATTR`, as for a page fault,
or if the truncation comes between a write's commit and its return. An independent tester (a model) got zeros with an append from a mapping of the file,
and with `splice` from another PID namespace (`KnownIssuePaddingTest`, 16 of 20 runs). Neither was traced, and no fix was tried.

Another tester (a model) got zeros with only two threads in `pread` of the last page, most often with all processes on one processor:
15 times in 8,875 truncations, against 349 in 4,997 without the fix. `KnownIssueCachedReadTest` showed it in 7 of 12 runs. It was not traced, and no fix was tried.
Either the 50 polls end, or `has_cached_reads` takes a reader that sleeps on the other's page lock for one in a `GETATTR`.

**Test.** That test, unchanged. It passed 80 of 80 runs, while the build without the fix passed 6 of 20 beside it.

`AppendBeyondEndTest` scripts the race on the kernel model, and detects the planted bug `append-beyond-end-skips-readers` in its third round. It replaces a search of the `resizes` workload,
which found nothing in 4,000 seeds once readers had size watches. The probable reason is that a running daemon now lowers the size before a remote truncation returns.

**Cost.** After a remote truncation, a loop of appends beside a cached reader made 1,299 to 1,437 writes in 8 s instead of 1,687 to 1,728 (three runs).
