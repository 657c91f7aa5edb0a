# The mount of a sealed tree blocked without a leader

**Found by** an independent tester (a model), in a review of [another fix](revoked-key-reads-sealed-tree.md).

**Symptom.** With two of three servers down, `fstat` and reads of cached files blocked.

**Cause.** Sealed grants now need an answer per 400 ms, and a replica answered only while it knew a leader. That condition keeps a cut-off replica from returning outdated extents for ever.

**Fix.** The condition now applies only to extents. Without a leader, a replica answers for names and attributes, and prefetches no content.
Any replica also answers for the parent of a directory, which the check of a relative path needs first.

**Cost.** A cut-off replica accepts a revoked key for those queries until it learns of the revocation, as it does for chunks. It can also answer for a removed tree.

**Still open.** Only a leader answers for the top directory, whose link can change. The kernel used to keep it for an hour, and now asks each second, so a path through it waits without a majority.
Calls that start below the top do not, if their objects are in one partition.

**Tests.** `OneReplicaServesCallsThatStartBelowTheTop`, `EveryReplicaServesTheInteriorAndClientsKeepItWhileOneAnswers`.
