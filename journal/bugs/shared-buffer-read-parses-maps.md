# Each read into shared memory parsed all mappings of its caller

**Found by** an independent tester (a model).

**Symptom.** With 10,000 mappings, each `read` took 16 ms of the daemon's CPU time.

**Cause.** The daemon read `/proc/PID/maps` up to the address of the buffer.

**Fix.** It asks for the mappings of the buffer alone, with `PROCMAP_QUERY`: 0.2 ms. Linux 6.10 and earlier lack that call, and keep the cost.

**Test.** `ReadIntoSharedMemoryDoesNotParseAllMappings`.
