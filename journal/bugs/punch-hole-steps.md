# `punch_hole` timed out on holes, and stalled servers on many extents

Found by an independent tester (a model).

**Symptom.** A punch of an empty 1 PiB file never finished. One over a million extents stalled other partitions.

**Cause.** It sent one mutation per GiB, whatever that held.

**Fix.** It reads the extents first, skips holes, and ends a mutation after about 4,096 extents.

**Test.** `HoleIsPunchedQuicklyInALargeSparseFile`, `HoleOverManyExtentsIsPunchedInBoundedMutations`.

**Cost.** A query per 1,024 extents. A punch over more than 4,096 extents is not atomic. Released clients still send
whole GiBs.
