# `fsync` gave `EIO` for the intact output of a rerun

Found by an independent tester (a model). A regression of [another fix](sync-hides-discarded-writes.md).

**Symptom.** A job's `close` reported a write that a rerun's truncation had refused. The first `fsync` of a later descriptor on that mount failed too.

**Cause.** Only a poll that saw the rerun's rename or `chmod` ended that error.

**Fix.** Such an `fsync` first asks the partition whether a truncation to zero follows the lost write by over 1 s. Without an answer in 2 s, it fails.
Descriptors that were open at the loss still fail.

**Test.** `FsyncOfALaterDescriptorIgnoresALossBeforeATruncation`.

**Cost.** Not measured: one mutation in the first `fsync` after a loss.
