# A leader handed its group to a replica that needed seconds to apply the log

**Found by** the simulator (`library` 62000227 and 64000504 at 3b6a7f38).

**Symptom.** While one link between servers was cut, no call returned for 1.4 s.

**Cause.** The cut only started it. One end was declared lost, and its replicas moved. A new replica was the preferred leader, and got the leadership with 19 of 598 entries applied (145 of 614 in the other seed).
It counted as in sync, which permits a lag of 8,192 entries. Each entry waited for the store, and a leader serves only once it has applied its log. The wait for a writer in the first seed was a consequence.

**Fix.** The leader samples its commit index when a handover is due, and again each second. The leadership returns only to a replica that has applied that index, less one batch.
A leader that must leave waits 8 ticks for its first choice, and then prefers any voter that has. If none has, it leaves as before, so a drain cannot hang.

A lower limit in entries was not tried: any such limit is too low under load, or too high on a slow store. Waiting inside the transfer would refuse proposals meanwhile.

**Tests.** `ReplayingSuccessorTest`.

**Cost.** A handover can start up to 0.2 s later, while the leader still serves. A preferred leader that always lags by over a second does not get its group back.
An election after a crash still uses the limit of 8,192 entries.
