# The checker expected the report of a loss that a truncation had superseded

**Found by** the simulator (`pages` 115, at b50b8d60). The defect was in the checker.

**Symptom.** Two `link` calls gave `kWriteLost`, and no writer of the file got an error.

**Cause.** Another host had a buffered write when it was cut off for 8.5 s, with a session timeout of 2 s. Its commit had an unknown outcome, so that host reported the loss, and the file really lacked those bytes. Both refusals were right.
The writer then truncated the file to zero before any `fsync` or writable `close`. That [supersedes the loss](../../docs/writers.md), so no call reported it.

**Fix.** The checker also permits the refusal if a host was silent for a session timeout before it, and that host has truncated a file of the scenario to zero after the start of its silence.
