# A search for a planted bug could pass without detecting it

**Found by** an independent reviewer (a model).

**Symptom.** The searches of the `coding` workload accepted any 2 violations in 400 seeds, while about 1 in 130 seeds failed without a planted bug.

**Cause.** A search counted every violation, whatever caused it.

**Fix.** The simulator runs each violating seed again without the planted bug, and counts it only if that run passes.

**Test.** Every `simulation.*detect*` test.
