# Checkers that could hide a fault

Each of these accepted more than the guarantees allow. An independent tester (a model) found them by reading.

| Checker | Accepted | Now |
| --- | --- | --- |
| Simulator and black-box test | Any stall until a cut link heals | Operations must finish while one link stays cut |
| Simulator | A `kUnavailable` mutation that takes effect, if frames are duplicated | Never. A server executes a call id at most once, so no seed needed the exemption |
| Simulator's applications | Any stale, lock-lost or unknown result during faults | Only after a measured gap in contact, a wait or a clock error of the whole period |
| Black-box test | An unknown outcome for 60 s after each large clock skew | Only if a term may be old enough to expire sessions |
| Black-box test | A call of any length, and `ENOSPC` for 5 minutes | After 10 s the faults pause, so that none can end the hang, and the call has 35 s |
| Black-box test | A failed listing within 10 s of any server fault | Only if it has lasted 2 s, in which the workloads may overwrite the stored undo records |
| `bench handle-storm` | Path lookups, and a run without a failover | Both are violations |
| `bench overload` | Any final state, and only timeouts | The listing must match the results |

The simulator's history check still lets a lock expire at any time, because histories have no clock. The applications check the period.

With forwarding past a cut link disabled, 10 of 40 seeds fail.

## What the stricter checks reported

| Report | Cause |
| --- | --- |
| Stalls during a cut, in 2 of 1,200 seeds | The test: it restarted a client that was pinned to a removed server, and pinned it to an end of the cut. The first guess, that each shard needs 700 ms to detect the cut, was wrong: with a limit of 5.6 s the stalls reached that. The limit stays 1.4 s |
| A stale file without a gap in contact, in 2 seeds that delay frames by up to 2 s | Probably the test: a lookup's reply can be delayed past the grace period while other calls are answered. That delay now counts as a gap |
| A lost snapshot, in 2 of 4 black-box runs | [A clock jump](bugs/listing-lost-at-clock-jump.md) |
| An early unknown outcome, in 1 seed | [The client's estimate of server time](bugs/delayed-server-time.md) |
