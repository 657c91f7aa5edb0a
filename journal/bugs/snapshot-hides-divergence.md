# A restored replica refused every snapshot

**Found by** the simulator (`restores`, seed 90100733), and shown on real processes by an independent tester (a model).

**Symptom.** A group of two voters never committed again after one was restored to a backup whose entries a forced recovery had discarded. The leader sent snapshots without end.

**Cause.** `commit_if_present` called a snapshot present if its index was committed, without comparing its term.

**Fix.** It calls `detect_divergence`, as an append does, so the replica is erased and copied again.

**Test.** `NodeTest.SnapshotThatContradictsACommittedEntryShowsDivergence`.
