# A slow merge fetched its inputs twice

**Found by** an independent tester (a model).

**Symptom.** 40 inputs that were read in turn moved 1.55 times their size.

**Cause.** A prefetched block could be evicted 2 s after its fetch, although its reader was still approaching it.

**Fix.** A sequential reader restarts the lifetime of the blocks in its window, at most every 250 ms. The merge moves 1.02 times its inputs. A longer lifetime would let the blocks of a closed file keep other streams from prefetching.

**Test.** `SlowMergeFetchesItsInputsOnce`.
