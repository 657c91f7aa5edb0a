# The eviction of a host

**Problem.** A job on a host that is cut off can publish the half-written output of its rerun. The timers of calls stop that only if the blocked call is the `rename` itself.
In release 0.3.0 they stopped 2 of 6 ways to publish, and `declare-dead` stopped none.

## Options

| Option | Verdict |
| --- | --- |
| Evict after a timeout, as CephFS and Lustre do | Rejected. To match the timers it must fire at 3 s, and each such outage would fail every open output of the host |
| A command that the scheduler runs, with an epoch per host | Chosen. Only the scheduler knows that a rerun starts |
| Check the epoch only in the leader | The model finds a proposal that is delayed past the eviction's entry |
| Abort staged attempts | The client may already have a success. The command waits for them instead |
| Release the host's locks at once | The model finds a write under the old lock in a partition that lags |
| Keep the table in the partition's header | The header is written every 4 ms. A row of its own costs one cached read per mutation, and none before the first eviction |

The host's name comes from the connection's `Hello`, so clients of release 0.3.0 are covered. The leader puts its hash and the epoch into the plan, which adds about 10 bytes to a log entry.

## Decisions in the client

- The sequence numbers that order changes against unlocks also order them against an eviction. They already follow buffered writes and survive a takeover, so the saved state gains only two numbers.
- A live host that learns of its eviction fails its own descriptors and stops renewing its locks. The servers need not discount its heartbeats.
- An evicted client fetches the map before each change. Otherwise the first call of a new job would fail after a readmission.
- For a writer that is both revoked and evicted, the revocation is reported. Its loss report is then superseded by a rerun, as without an eviction.

## Result

One mount was cut off for 11 s, and evicted before the reruns wrote half of their outputs. None of ten jobs published: `os.rename`, `shutil.move`, and `mv` before, during and 15 s after the outage, also from a child PID namespace and after a rerun that removed or closed its file.

The simulator's workload `evictions` detects a commit entry without the check and a call that takes the new epoch within a few seeds. An eviction that ignores staging needs a prepare that is delayed for less than the staging's
timeout of 100 ms. No seed found it until the delayed link healed within 15 ms of the command's return. Then 2 of the first 133 did.

Without an eviction, the [guard after a lapse](lapse-guard.md) protects a rerun.
