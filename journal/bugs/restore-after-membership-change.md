# Restores and forced recoveries that did not end in a serving cluster

Found by independent testers (models), except where the table names the simulator. The tests are in `tests/cluster/recovery/backup_restore_test.cpp`
unless a suite is named.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `remove-server`, `force-recovery` skipped the groups of a restored cluster | A restart forgets the commit index, so the replica also waited for the previous membership, whose replica was deleted | The map shows that the move has ended. A deleted replica does not count as awaited. The command waits until the logs are compared | `ClusterResumesFromABackupThatFollowsARemoval`, `GroupOfTwoHealsAnEmptyDiskAfterAMoveAndARestart` |
| `force-recovery` always failed if the majority died during a move | The learner kept a leader that had stepped down | Learners get the pre-vote too | `NodeForcedRecoveryTest` |
| With `--replicas 1`, a server refused to start without its disk | The refusal counted the control group's replicas | It counts the servers | `SingleReplicasOfALostDiskResumeEmptyOnlyByForce` |
| A restore of all servers undid revocations, and reused server ids | The start overwrote `server.backup` with the old map | That file keeps both, and a recovering server gives them to the control group | `RestoredClusterKeepsLaterRevocationsAndServerIds` |
| New partitions started with a discarded history | A server kept the replicas of groups that the recovered map lacked, and later groups got their numbers | It deletes them | `ForgottenServerTest` |
| Groups resumed empty although a server had their backup | An empty server supplied a newer map, and the restored server deleted the replicas that had moved | An old disk retains them until their groups serve. A successor on the same server inherits the data | `MovedBackupTest` |
| With that fix, a start aborted in 1 of 1,200 seeds of the simulator | It retained a replica whose store was already erased | A deletion removes the log's entries first | `RetainedReplicaTest` |
| With that fix, the copy of a removed server kept its lost chunks | It waited for status responses, which it cannot get | It does not wait | `LostChunkTest` |

[removed-server-backup.md](removed-server-backup.md) has since replaced the last fix.

## Cost

One more log sync per deleted replica. A restored server stays `recovering` while a group that it retains is unavailable. Not measured.
