# One restored disk took over a group that growth had created again

**Found by** an independent tester (a model).

**Symptom.** The cluster was restored to before an `add-server`, and grew again. One disk was then restored from the discarded history.
If that history had had a forced recovery, the new groups became unavailable, and the advised `force-recovery` resumed from the discarded log: 10 of 64 files were lost.
Otherwise a voter got no entries once the restored server led.

**Cause.** The new group had the id of the discarded one, but recovery term 0, so the discarded replica outranked it. An open replica also kept the initial voters of its first map.

**Fix.** From feature version 4, an added group starts in the term of the map's last recovery, as if that had recovered it. The existing rules then replace the discarded log.
A replica adopts the initial membership of a placement whose initial term differs.
Deleting such a replica at once was rejected: in a restore of the whole discarded history it may be the survivor.

**What remains.**

- Groups that were added before feature version 4 keep term 0.
- With two replicas, a host of the control group that is restored with more groups than the current map has never adopts that map. It waits for the control group to confirm the deletion,
  and the control group waits for it (`KnownIssueDiscardedMapTest`). Adopting the map of the other host, if that is intact, ended the wait, but was undone:
  when all servers but that host were restored, they deleted the backup's added groups within two seconds, before `force-recovery` could report the conflict.

**Test.** `RecreatedGroupTest`.

**Cost.** Two fields in the map for each such group. Not measured.
