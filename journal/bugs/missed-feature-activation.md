# An earlier release could receive commands of a later feature version

**Found by** an independent tester (a model), by reading.

**Symptom.** None was observed: in the tester's runs, the earlier release fetched the map and exited before it diverged.

**Cause.** Only the stored map keeps an earlier release from starting. A server that stopped just before the activation lacks that map,
and nothing ordered its Raft messages after the map's fetch.

**Fix.** From version 4, a batch has its messages in a new field, which earlier releases ignore. This release accepts them only once it
has stored a map with the sender's version, so no log has a command that is newer than its server's map.

**Tests.** `FeatureVersionTest`. No test of the suite runs an earlier release.

**Cost.** At an activation, messages that overtake the map are sent again. Not measured.
