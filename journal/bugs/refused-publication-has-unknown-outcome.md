# A refused rename or link reported an unknown outcome

**Found by** the simulator (`coding` 67000891, at 69046e8d).

**Symptom.** After all faults had ended, a library's `rename` gave `kOutcomeUnknown`, as had an earlier `link` of the same file. The servers had refused it, and it had changed nothing.

**Cause.** An earlier append to the file had ended with an unknown outcome, which marks the file. A client reports the error of its own lost write in place of `kWriteLost`, such as `kNoSpace`.
But a caller reads `kOutcomeUnknown` as the outcome of the call that returns it. The C API turns it into `EINPROGRESS`, or for a publication's link into a timeout. A mount gives `EIO` for both errors.

**Fix.** A rename or link gives `kWriteLost` for such a write. `flush` still gives the write's own error.

**Cost.** None.

**Test.** `BufferedFileTest.PublicationAfterAWriteWithAnUnknownOutcomeHasADefiniteError`. The history checker had accepted each such result during faults, and now requires a failed change that explains it.
The application workload treats `kWriteLost` as it treated the old error, but only if a `flush` of that file gives `kOutcomeUnknown`.
