# Wrong clocks in one rack were not corrected, and spread

Found by an independent tester (a model).

**Symptom.** With servers 4 to 6 of 9 an hour behind, outputs on two correct servers were an hour older than their
inputs. One wrong clock stayed wrong while the next three servers were down.

**Cause.** A server took the median of its own clock and those of the next four ids.

**Fix.** A sample of four can only confirm the local clock. On any silence or disagreement, the median of all reachable
clocks decides. Always asking all servers was tried first, and raised idle traffic per server at 100 servers to 1.7
times that at 20.

**Test.** `ClockCorrectionTest.MinorityOfWrongClocksWithConsecutiveIdsIsCorrected`.

**Cost.** One sampled peer is random, so in time each shard has a connection to every server.
