# A read-only `open` missed the returned writes of another mount

**Symptom.** An HDF5 reader in SWMR mode got no rows, although the writer had flushed before it created its marker file. HDF5's flush is a `write` without `fsync`.

**Cause.** The barrier of a read-only `open` called back only mounts on kernels with an asynchronous `munmap`.

**Fix.** It calls back every other writer for its buffer. It still revokes nobody, and stops waiting for a writer that has been silent for 10 s. So the first readers after a writer's crash wait that long.

**Tests.** `ReadOnlyOpenSeesTheReturnedWritesOfAnotherMount` and `ReaderBarrierTest`.

**A first fix failed.** Readers shared their rounds of callbacks with truncations. A silent writer kept such a round running, so later readers never called the live writers back. Readers now have rounds of their own, which end without silent sessions.

**So did the second.** A writer that sends heartbeats but stores nothing for 60 s also kept the readers' round running. Ending its callback would have made each reader wait another 60 s.
That round now keeps running as the record of the stall, and later readers use a further round without its sessions. Test: `CallsALiveWriterBackForEachReaderBesideAStalledOne`.
