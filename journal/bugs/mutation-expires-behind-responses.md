# No mutation applied while responses were 2 s late

Found by an independent tester (a model).

**Symptom.** On a 20 Mbit/s link that 16 listings kept busy, each create timed out after 30 s. This was a regression
from the [expiry of mutations](killed-writer-overwrites-rerun.md).

**Cause.** The expiry is the server's clock in the last response plus 2 s. That reading was older than 2 s, and so was
the one in each refusal.

**Fix.** A refusal lengthens the connection's lifetimes by its own latency, and faster responses shorten them again.
Keeping the least delayed reading was rejected: with clocks that may differ by 10%, it is useless after 20 s.

**Test.** `MutationsAreAcceptedWhileEveryResponseIsLate`.

**Cost.** On such a link, a killed process exits later by that latency.
