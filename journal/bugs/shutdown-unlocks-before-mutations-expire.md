# A stopping mount unlocked while a cancelled mutation could still apply

Suspected from the code by an independent tester (a model), and then reproduced.

**Symptom.** At SIGTERM, a mount released a lock 11 ms after the start of a rename that the network was holding. A server
accepts that rename for 2 s, so it could apply under the next holder.

**Cause.** The shutdown cancelled the calls in progress and did not wait for their expiry.

**Fix.** It waits for that, as the reply to a killed caller does.

**Tests.** `ShutdownKeepsLocksUntilCancelledMutationsHaveExpired`.

**Cost.** A shutdown that interrupts a mutation takes about 2 s longer.
