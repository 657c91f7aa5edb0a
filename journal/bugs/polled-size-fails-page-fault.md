# A page fault fails after a remote truncation and extension

Found by a test of [another fix](late-write-back-overwrites-rerun.md). Fixed by [size watches](calls-stop-at-old-size.md), unless the daemon is stopped or cut off.

**Symptom.** Another mount truncates a mapped file and extends it again. An access within the final size then gives `SIGBUS`.

**Cause.** A [size poll](calls-without-upcalls.md) in between has lowered the kernel's size, and a fault beyond that sends no upcall.
The next poll or `stat` raises it.

**Rejected.** If polls did not lower sizes, an unidentified `RWF_APPEND` would use the old size for longer. Any `stat` would still lower it.

**Failed attempt.** Polls did not lower the size of a file with page baselines. The test still showed the bug: a mapping has no baseline before its
first fault, and `mmap` sends no upcall.

**Tests.** `PageFaultSucceedsAfterARemoteTruncationAndExtension`, and for a stopped daemon the expected failure `PageFaultFailsAfterARemoteTruncationAndExtension`.
