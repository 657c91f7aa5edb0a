# A cancelled mutation expired up to 3 ms after its caller had exited

A killed caller waits until its mutation has expired, after which a read waits for that mutation. The expiry travels in whole milliseconds of the server's clock, and both the reading
and the remaining time are rounded up. The caller did not allow for that, so a lookup directly after its exit could miss a logged rename that then took effect.

`LateMutationTest.LoggedRenamePrecedesTheFirstReadAfterAnOutage` passed only by its seed: it failed with 7 of 10. An unrelated change of timing showed that. The caller now waits 3 ms longer, and all 10 pass.
