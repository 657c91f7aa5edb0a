# The black-box checkers shared clients with the lock scenarios

Found by `black_box.short_run`, which reported a violation of `publication`.

**Symptom.** A client was pinned to a server that was down for 6 s, with a lock lease of 3 s. Its `rename` in the publication checker gave `kLockLost`.
An earlier run had shown `kOutcomeUnknown` in the same situation, which is the result for a mutation in flight. No incomplete file was published.

**Cause.** The test was wrong. The same client held the contended counter's lock, which rightly expired, and [an expired lock fences the whole client](../lock-scope.md).
`--seed 2 --workload library --promises locks,publication --faults pause,kill,isolate --servers 3 --fault-seconds 4` repeated it in one of two runs.

**Fix.** Each lock scenario has its own clients, so every other checker still permits no such error. The counter's holders now also publish a copy by rename,
which keeps publication under an expiring lock covered. Their writes may fail only a whole lease period after the lock request; before, at any time.
