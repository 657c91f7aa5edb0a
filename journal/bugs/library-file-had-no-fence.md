# A library job that was cut off wrote into its rerun's output

**Found by** independent testers (models) and a review of the mount's fences.

**Symptom.** A Python or C++ job was idle during an outage, and its rerun truncated and published the file. The job's next write changed that file. A write that an outage of under 3 s had blocked did too.

**Cause.** Only a timer in the client guarded a `File`: a change failed if it had waited 3 s and the file had been truncated to zero. The timer also fired for a truncation that had long preceded the call.

**Fix.** A `File` holds a [fence](../writer-fences.md). The C API acquires it in its open, a creation with `prepares_writes` carries it, and any other C++ `File` acquires it before its first change.

The timer remains for that one acquisition. `Client::open_file` sends no request, so no server knows of the `File` before it. A truncation just before the call and one during its wait then cause
the same messages, and only a clock tells them apart. Accepting both would corrupt the rerun, and refusing both would fail a write without a fault.

**Cost.** Counted, not measured: a writable open of an existing file waits for one more log entry, and each close for one. A killed process delays the next truncation of its open files by up to 15 s.

**The simulator's seeds** `library` 62000152 and 62000449, and `coding` 62000423 and 62000993, were taken for false errors of the timer. In each, another client's truncation to zero lies within the blocked call,
so the error was right, and the history checker had no rule for it. It now permits `kWriterRevoked` only beside such a truncation, or after one that has waited for the client (`RevocationTest`).

**Tests.** `FencedLibraryChangeTest`, `IdleLibraryFileDoesNotChangeItsRerunAfterAnOutage`. The `writers` workload now also requires that a blocked write does not outlast a truncation and that a job which was paused through one fails, and catches `revoked-fence-passes` and `no-fence-callback`.
