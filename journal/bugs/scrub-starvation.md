# The periodic scrub never returned to old chunks

**Found by** an independent tester (a model).

**Symptom.** While a client kept replacing a few files, none of 60 damaged copies of older files was found in 9 periods. Damage to one
replica after another then lost all 20 files, and `status` said `healthy`.

**Cause.** The cursor advanced by the number of chunks per period, and wrapped only when no higher key existed. New chunks have the
highest keys, so with enough of them it never wrapped.

**Fix.** A cycle covers as many chunks as existed at its start, and its rate does not fall below that number per period. The
on-demand scrub and the collection of chunks already had such bounds.

**Test.** `ChunkScrubTest.NewChunksDoNotStarveOldOnes`.

**Cost.** None.
