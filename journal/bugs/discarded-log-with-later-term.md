# The log of a discarded group won an election by its term

**Found by** an independent tester (a model). A regression of [the fix for re-created groups](recreated-group.md).

**Symptom.** A server's clock was two hours ahead in a history that a restore discarded. The cluster grew again, and one disk was restored from that history.
One to four of the added groups became unavailable, or an acknowledged file gave `EIO`.

**Cause.** A log without a membership entry takes its recovery term from the map, so the discarded log counted as one of the new group.
The clock had taken its term above the recovery's. It was therefore the newest log of the comparison, and its replica could campaign.

**Fix.** After a forced recovery, a comparison does not end while the newest log has no membership entry and ends in a later term than every intact log.
The intact members adopt that term and elect a leader, whose log then replaces the discarded one.

With two replicas the intact one cannot elect a leader. `force-recovery` then chose the discarded log by its term, also before that regression, and 12 of 96 files were lost.
With two such disks of three it lost 56 files or more. A restored log now loses if it lacks the last recovery of an intact one.
A log of a re-created group without a membership entry does not show that, and loses only to the intact voter of two, which has every committed entry.
That rule first compared only servers, so the empty target of a move counted as that voter, and a second tester (a model) lost about 100 of 1,080 files. It now compares the replica id too.

**What remains.** Such a group of two waits for that command (`KnownIssueDiscardedTermTest`). No automatic recovery was tried.
It also waits if the restored log is of the current history and alone has the uncommitted first entry of a term (`KnownIssueUncommittedTermTest`).
That is a regression of this fix. The second tester crashed one server during elections and copied the other's disk: 4 to 8 groups waited in 3 of 3 runs,
and none in 2 runs without the fix. No data was lost.
In a larger re-created group without an intact majority, the discarded log still wins (`KnownIssueForcedRecoveryPlanTest`).
Always preferring the intact log was rejected, because a restored log of the current history may be newer.

**Test.** `NodeForcedRecoveryTest.LogOfADiscardedGroupDoesNotWinByItsTerm`, `ForcedRecoveryPlanTest.IntactVoterOfTwoOutranksADiscardedLogWithALaterTerm` and `RestoredLogThatLacksTheRecoveryOfAnIntactOneLoses`.

**Cost.** Such a comparison lasts one election longer. Not measured.
