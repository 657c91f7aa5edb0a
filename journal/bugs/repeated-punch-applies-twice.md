# A repeated hole punch applied twice

**Found by** an independent tester (a model).

**Symptom.** A punch of over 1 GiB erased a later write of another mount if the daemon died just before its reply.

**Cause.** Its steps follow the extents, which the first run had changed, so they matched no inherited mutation.

**Fix.** The repetition takes its steps from the inherited mutations, and continues behind the last one.

**Test.** `LargeHolePunchAppliesOnce`.
