# An empty server made a restore delete groups

**Found by** an independent tester (a model).

**Symptom.** After a restore of an older backup, a newer one with more groups was restored on all servers but one. `force-recovery`
succeeded, and 11 of 48 files were absent or unreadable.

**Cause.** The empty server took the map of the first recovery from `server.backup`. That had the highest version, so the others adopted
it and deleted the groups that it lacked.

**Fix.** A server with an old disk stores a map that lacks groups only once the control group has confirmed it. Until then
`force-recovery` waits, and says how to choose either history. Choosing the map with more groups would be wrong if one server was restored
by mistake.

**Test.** `DiscardedMapTest`.

**Cost.** None.
