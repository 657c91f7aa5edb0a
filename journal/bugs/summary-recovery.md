# Bugs in the recovery from lost disks

## A group resumed after its majority lost data, and issued an object id again

- **Symptom.** With damaged logs on two servers of three, the group resumed from the third. If that lagged, acknowledged files were gone and
  their handles matched new files. Found by reading the recovery against the promises.
- **Cause.** The comparison of logs ended once every member had answered, whatever the answers.
- **Fix.** It ends only if every quorum has an intact member. Otherwise the operator runs `force-recovery`, which skips the lost ids. See
  [disk-recovery.md](../disk-recovery.md#when-a-group-may-resume-by-itself).
- **Why tests missed it.** They asserted the resumption, with a third server that was in sync. The simulator loses one disk at a time.

## A wiped server with a stale map recovered against removed replicas

- **Symptom.** Two removed replicas that had missed their removal formed a majority with the wiped server, without the newest entries.
- **Cause.** A change from two voters to one commits without the other voter, so no log but the wiped one named the later members. The
  earlier guard needed a current map.
- **Fix.** A membership records that its move ends with one voter, and then one lost voter counts as a lost quorum. A member whose server has
  another replica by now counts as lost too.
- **Why tests missed it.** The test delivered the current map to the wiped server, and random moves keep at least three replicas.

## A link whose entry was lost could be counted twice

- **Symptom.** Found by reading, while listing what a forced recovery leaves behind. Creating the lost name again would raise the link count
  without storing a link, and removing all names would then fail a check on every replica.
- **Cause.** Adding or moving a link assumed that the object lacks it, which the free entry normally proves.
- **Fix.** Both accept a link that exists.
- **Why tests missed it.** No test had partitions that disagree.
