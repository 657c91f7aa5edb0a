# Writers of a down partition blocked all buffered writes

Found by an independent tester (a model).

**Symptom.** A write to a healthy partition did not return in 20 s.

**Cause.** Four files could hold the client's whole budget of 256 MiB.

**Fix.** Beyond it, each partition may buffer 8 MiB, up to 512 MiB in all.

**Test.** `UnavailablePartitionLeavesBufferSpaceForOthers`.

**Cost.** Up to twice the memory. Writers of about 32 down partitions can still use it up.
