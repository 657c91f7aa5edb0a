# A blocked `open` with `O_RDONLY | O_TRUNC`, or an `accept`, reached the rerun

Found by an independent tester (a model).

**Symptom.** After an outage of 4 s, such an `open` emptied the output of a rerun, and `accept` succeeded on it.

**Cause.** The kernel removes `O_TRUNC` from the `OPEN` and sends a `SETATTR` afterwards. The reply to the `OPEN` ended the call's wait, and a read-only descriptor has no fence. `accept` never compared its wait.

**Fix.** The reply to a read-only `OPEN` leaves the wait, so the `SETATTR` is checked as a `truncate` is. An `accept` that has waited 3 s reads the file's truncation time before its mutation.

**Still open.** A wait in that mutation is not covered, because the servers ignore `max_truncation_time` in it. To apply it would change a logged command. A short timeout with a new mutation
after each check was not built, because the mutation's barrier may need 15 s.

**Tests.** The cases `read_only_open` and `accept` in `blocked_call_test.cpp`, and the expected failure `AcceptThatWaitsInItsMutationAcceptsTheRerun`.

**Regression.** A second tester (a model) showed that the wait of a slow read-only `open` now counts for the next call, if the daemon cannot identify the calls. After an outage of 4.5 s, 8 of 8 such calls gave `EIO`
for a file that another mount had rewritten meanwhile. A slow `stat` had that effect before. The fix stays, because it prevents lost data. No test shows the error.
