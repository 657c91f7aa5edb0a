# A mapping showed old bytes after its own mount's truncation

**Found by** the simulator (`mounts` 68000142, at cf21b6ba).

**Symptom.** Another host truncated a mapped file to zero. A thread then called `ftruncate` with the same size, and after its return a load gave the old bytes.

**Cause.** A thread of the daemon had lowered `i_size` for the remote truncation, and was preempted before it dropped the pages.
`fuse_do_setattr` drops pages only if `i_size` changes, so the local truncation dropped none either, and the daemon answered it without waiting for that thread.

**Fix.** A truncation waits for a pending `GETATTR` reply of the same size. No new lowering starts during a truncation.

**Cost.** Only such a truncation waits, for up to 2 s.

**What remains.** The wait needs that limit, because the thread may be waiting for a write-back that the truncation blocks. If the thread gets no processor for 2 s, the old bytes stay visible until it runs. That has no test.

**Test.** `PageFaultRaceTest.LoadFailsAfterATruncationThatRepeatsARemoteOne`, on the kernel model: 34 of 50 loads were wrong without the fix. It has not been shown on a real kernel.
