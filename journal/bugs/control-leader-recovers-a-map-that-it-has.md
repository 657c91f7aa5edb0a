# The control leader took a map that had just committed for a lost one

**Found by** the simulator (`snapshots` 73000217, 73000746 and 73000974, at 9f3d77df).

**Symptom.** Directly after a change of the membership, `snapshot create` failed with "deleted during its creation". The map's version jumped by 2^20.

**Cause.** After a read barrier, the leader compared its map with the newest that its server knew, to detect a rolled-back disk. A map that committed during the barrier could arrive from a follower before the leader had applied it.
The leader then logged a recovery. That forgets the pending snapshot, which stays in the partitions as `unlisted`, and it marks each project's trash retention as possibly lost.

**Fix.** It compares with the version that the server knew before the barrier. After a true recovery, the running attempt deletes its own snapshot, and is repeated.

**Tests.** `OnlyAMapFromBeforeTheReadBarrierCountsAsLost` and `AttemptThatARecoveryHasForgottenCanBeRepeated`. No test covers that deletion.
