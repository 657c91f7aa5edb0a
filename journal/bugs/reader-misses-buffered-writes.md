# A read-only `open` missed the returned writes of another mount

**Symptom.** An HDF5 reader in SWMR mode got no rows, although the writer had flushed before it created its marker file. HDF5's flush is a `write` without `fsync`.

**Cause.** The barrier of a read-only `open` called back only mounts on kernels with an asynchronous `munmap`.

**Fix.** It calls back every other writer for its buffer. It still revokes nobody, and stops waiting for a writer that has been silent for 10 s. So the first readers after a writer's crash wait that long.

**Tests.** `ReadOnlyOpenSeesTheReturnedWritesOfAnotherMount` and `ReaderBarrierTest`.
