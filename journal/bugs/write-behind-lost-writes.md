# A failed write was stored behind a gap

Found by an independent tester (a model).

**Symptom.** After `ENOSPC`, a sequentially written file had 64 MiB of zeros, followed by the bytes of the write that
had failed.

**Cause.** That write was waiting for buffer space. Discarding the buffer woke it, and it was then small enough to
commit inline.

**Fix.** After each wait, a write checks whether its file has lost writes meanwhile.

**Test.** `WriteThatWaitedForSpaceIsNotStoredBehindLostWrites`.

**Cost.** None.
