# A damage marker outlived its replica

Found by the simulator (seed 9941604 at 0ddee46).

**Symptom.** An empty `.damaged` file remained on a server after all files had been deleted.

**Cause.** After a replica has moved away, its markers were removed only together with their chunk files. This one had none.

**Fix.** Markers without a chunk file are removed too. The seed then passes.

**Test.** `RemovedServerDeletesADamageMarkerWithoutAChunkFile`.

**Cost.** One search per marker. Not measured.
