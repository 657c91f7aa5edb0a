# An open failed for the wait of another open

**Found by** the simulator, in `mounts` seed 67000211 at 69046e8d. Seed 65001781 had the same symptom on a development build, and does not fail at that commit.

**Symptom.** A writable `open` that took 5 ms gave `kWriterRevoked` on a host without a fault.

**Cause.** A [slow open](slow-open-uses-the-retry.md) gives `ESTALE`, and the client keeps its start time for the next open of that file, because an unidentified retry cannot name it.
An open took that time only when it had its fence. A later open that overtook the retry thus failed for a truncation that had preceded it, and the retry lost its condition.

**Fix.** An open takes the time before its first wait. It costs nothing.

**What remains.** Another open of the file that reaches the client between the `ESTALE` and the retry, within 1 s, still takes the time (`KnownIssueOpenRetryTest`). An unidentified retry then has no condition.

**Test.** `LaterOpenThatOvertakesTheRetryDoesNotTakeItsWait`.
