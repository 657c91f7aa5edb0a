# A cached `read` of a changing file returned zeros, old bytes, an early end or `EIO`

**Found by** independent testers (models) and the simulator. Each case had been documented as a limit.

| Symptom | Trigger |
| --- | --- |
| Zeros in place of another mount's append | This mount extends its mapped file meanwhile ([proof](../limit-cached-zeros.md)) |
| Old bytes for up to 2 s | Another mount overwrites a file that is open here |
| A read that ends before an append | A successor repeats a truncation without its size lease |
| `EIO` | This mount appends while another truncates ([proof](../limit-read-error.md)) |

**Cause.** A read of cached pages sends no upcall, and takes no lock. The proofs are right, but they assume that `read` uses the page cache.

**Fix.** From Linux 6.6 on it no longer does, outside sealed trees: each `O_RDONLY` descriptor has direct I/O. The exceptions are the descriptor of `execve`, and one with `O_DIRECT`, which the
kernel already keeps from the cache. Commit `126d789a` is the last of this work with the earlier rule, which cached files of over 32 KiB without a writer.

**Cost.** It undoes the gains of [the read cache](../read-cache.md), where `awk`, `sed` and a shell loop took 4 to 9 times as long without it. Each `mmap` of such a descriptor drops the file's pages,
also those of other processes. [Sealing](../../docs/sealed-trees.md) reference data and programs avoids both. Two limits of direct I/O now apply to files of any size: an AIO or io_uring read
without `O_DIRECT` [stops at the size that the mount last saw](../limit-old-size.md), and an unidentified read [into a shared mapping](../limit-pinned-pages.md) can be lost.

**What remains.** Before Linux 6.6 a descriptor with direct I/O cannot be mapped with `MAP_SHARED`, so reads stay cached there. `sendfile` and `splice` use pages on every kernel.

One trigger of `EIO` on those kernels had no truncation. A `READ` waited for the proof that an unidentified `link` or `chmod` had returned, while the next holder of the inode's lock, a `write`, waited
for that `READ`. The daemon now takes the lock itself right after such a reply. A `write` that gets the lock first still causes the error.
So does a starved caller of the `chmod` alone. With preemptions of up to 2 s on the kernel model, 26 of 100 reads failed with the `write`, and 7 without it (`ReadFailsAfterAnUnidentifiedChmodAndARemoteAppend`).
The tester's script waits for feature version 5. A copy that waits for version 6 had no failed read in 137 rounds.

**Tests.** `MountUncachedReadTest`.
