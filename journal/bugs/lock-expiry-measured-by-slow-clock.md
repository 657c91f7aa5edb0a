# The simulator reported a lock that expired before its lease

**Found by** the simulator: `--workload projects --seed 83`.

**Symptom.** A read failed with an expired lock after 487 ms without contact, and the lease was 500 ms.

**Cause.** The checker was wrong. The client was paused from 0.4618 s to 0.9735 s, which is 512 ms. The checker measured that on the client's clock, which ran 5% slow in this seed.

**Fix.** The checker converts the gap by the seed's bound on clock drift. Seeds without drift keep the exact limit.

**Test.** That seed.
