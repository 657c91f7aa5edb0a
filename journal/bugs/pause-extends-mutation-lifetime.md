# A client's pause became the lifetime of its next mutation

Found by reading the code, and reproduced in virtual time.

**Symptom.** A client was paused for an hour before it read a refusal. Its next mutation expired an hour later. If that one got no
reply, killed processes and the unmount would wait for that hour.

**Cause.** A refusal [extends lifetimes](mutation-expires-behind-responses.md) by its latency, which included the pause.

**Fix.** Beyond 10 s, only the time in which the client ran its connection checks counts. A constant limit was rejected: a validation
that takes longer would never succeed.

**Test.** `PauseOfTheClientBeforeARefusalDoesNotCountAsItsLatency`.

**Cost.** Not measured.
