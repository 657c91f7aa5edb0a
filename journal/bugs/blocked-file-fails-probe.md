# One blocked file stopped root-squashed reads of its whole partition

Found by reading the code, and reproduced in a unit test.

**Symptom.** While a reader retried a file with an undecided intent, a server refused the chunks of the partition's other files.

**Cause.** The [probe](isolated-server-delays-squashed-reads.md) of a partition queries the file of the first waiting reader. It timed
out on the intent, so the partition still counted as unreachable.

**Fix.** A probe sets `skips_blocked_objects`. Other queries still wait, so that a file that is often renamed stays readable.

**Test.** `BlockedFileDoesNotFailTheProbeOfItsPartition`.

**Cost.** Each timeout of the blocked file still causes refusals until a probe returns; not measured.
