# A restart of the servers hid a lapse

**Found by** a test of six mounts that were cut off for 8 s, each with a blocked `rename`, while reruns wrote half of their outputs. All servers then restarted, and the mounts reconnected.

**Symptom.** No [guard](../lapse-guard.md) started, and all six renames published the half outputs. Release 0.3.0 gave `EIO`.

**Cause.** A restarted server reported all time before its start as an outage, and had no ticks from that time. The simulator's workload `lapses` lets each server run for 8 s after a restart.

**Fix.** A server stores the last time at which it had run for 3 s without a pause, in its `lock` file. Its next process starts the outage at that time, and counts the ticks of those 3 s.
A heartbeat now reports a silence of up to a day instead of a minute, so that it reaches back beyond a reboot. `CallFailsIfAllServersRestartAtTheEndOfTheLapse` tests both.

**One server.** A client also trusted the first relay that answered. If that one alone was restarted or paused, 3 and 1 of 6 mounts started no guard. A relay's report of an outage now needs a second server's, which costs each mount a connection after an outage.
If no other server answers, the first one soon has the ticks of a lapse, and the guard starts. Then 6 of 6 mounts refused in both cases, and 0 of 12 healthy overwrites failed through a pause of all servers.
`PauseOfOneServerHidesNoLapse` and `RestartOfOneServerHidesNoLapse` test it. Two servers are a majority only of three, and a client without heartbeats still trusts one leader.

**Rejected.** Counting all time before a start as running needs no file, but each restart of all servers would start a guard on every mount.

**Open.** The record is not synced, so a power loss can still hide a lapse in the kernel's write-back delay. It does not say whether a group had a leader, so a server that outlives its majority by 3 s and then restarts can cause a false lapse.
The simulator's servers do not store the time.
