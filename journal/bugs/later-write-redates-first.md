# A later write dated the first one after a truncation

Found by an independent tester (a model).

**Symptom.** A write returned, its mount was cut off, and a rerun truncated and published the file within 1 s. If the
job wrote again, all its writes overwrote the rerun's.

**Cause.** The time at which the last write had stopped waiting for its report served as the return time of the first.

**Fix.** The client records when the first write since the buffer was empty has returned. Only a truncation before that,
or before the start of the oldest block, counts as earlier.

**Test.** `LaterWritesDoNotDateTheFirstWriteAfterATruncation`.

**Cost.** Not measured: one clock read per write.
