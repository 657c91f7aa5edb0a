# A uid 0 without capabilities linked a protected file

Named by an independent tester (a model), from the code.

**Symptom.** After another mount had given a file away, `linkat` of an open descriptor succeeded despite `fs.protected_hardlinks`.

**Cause.** The kernel checks its cached owner. The daemon repeats the check with the current one, but skipped that for uid 0.

**Fix.** It skips the check only if the thread is not known to lack `CAP_FOWNER`.

**What remains.** The capabilities of a caller in another PID namespace are unknown, so its uid 0 still counts as privileged.

**Test.** `RootWithoutCapabilitiesCannotLinkAFileThatItOwnedBefore`.
