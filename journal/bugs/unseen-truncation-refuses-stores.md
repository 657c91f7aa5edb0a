# A truncation before the first page fault refused later stores

A regression of [the fence on overdue writes](wrong-clock-admits-abandoned-write.md), found by an independent tester (a model).

**Symptom.** `msync` gave `EIO` after an outage, because another mount had truncated the file before the mapping was first used.

**Cause.** The condition had the change time of the `open`, or of a size poll that could be over 10 s old.

**Fix.** The first page read of an `O_RDWR` descriptor queries the attributes, and the file is then
[polled every second](late-write-back-overwrites-rerun.md).

**Open.** A truncation after the last poll still refuses the stores. The daemon receives the same messages whether they preceded or followed
it, so it returns the error. The limits for `write` are unchanged: its order is unknown within the drift margin, or after a restart.

**Test.** `TruncationBeforeTheFirstPageFaultDoesNotRefuseAWriteBack`.

**Cost.** Not measured: one query at that read unless the cache answers it. In an outage it waits up to 500 ms.
