# A change that waited out a cut-off corrupted the rerun's output

**Symptom.** A job's `write`, `ftruncate` or `fallocate` succeeded after an outage, and changed a file that a rerun had rewritten and published. It took an unrelated lock, full buffers, an unidentified caller, a replaced daemon,
or a revocation that an idle `RELEASE` had hidden. In the other direction, an outage of 4 s failed an append and discarded mapped stores, because of a truncation from before the call. Independent testers (models) found all of these.

**Cause.** The client guessed from a timer of 3 s, which began at the last of a call's waits.

**Fix.** [Writer fences](../writer-fences.md), which also has the cost. An `open` that waits through a published rerun gives `ESTALE`, so the kernel resolves its path again.
A library `File` keeps the timer. It counts from the start of the call, and a late `RELEASE` that finds a new truncation revokes the `File`.

**Tests.** `FencedChangeTest`, `WriterFenceTest`, `MountWriterFenceTest`, `ReleaseDoesNotHideTheRevocationOfAnIdleWriter` and `specs/fences.pml`.
