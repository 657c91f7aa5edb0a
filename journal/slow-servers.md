# A slow server is a failed one

## Problem

With one of three servers stopped for 60 of every 80 ms, latency grew without a bound, and `status` said `healthy`. Such a server answers
within every timeout. Nothing in any log said why calls were slow.

## Detection

| Signal | Finding |
| --- | --- |
| Request latency | It also rises with a slow client's recall, or another partition's disk |
| Run-queue time from `/proc` | It misses `SIGSTOP`, a hypervisor and swapping, and the simulator has none |
| Peers' measurement of round trips | It cannot tell which end is slow |
| The lateness of the shard's own tick (chosen) | It covers all those causes. A saturated loop yields every few milliseconds, so it stays near 10% |

Only the last was built. The fault above gives about 69%. The rule compares a shard with its voters, because on an overloaded machine all are late, and
moving leaderships then only adds work. A thread that shares a processor in slices of a few milliseconds is detected only once it is also saturated.

`SlowServerTest` requires a p99 of at most 3 times that without a fault from 2 s on, no election of the slow server while the fault lasts, and no
transfer if all servers are slow.

On real servers (`RATE=1000 CLIENTS=64 OUTAGE_SECONDS=6 scripts/bench_stalls.sh TETHERFS slow`, one run each on a loaded machine), the slowest operation of
each 500 ms was 62 to 74 ms throughout the fault at 42d504e. It is now 64 and 131 ms in the first second, and 4 to 19 ms from 2 s on, against 5 to 25 ms
before the fault. A run at 70% of the peak was not possible on that machine.

## Slow calls

A context that follows a request through all coroutines would need a change to every awaiter. Instead, the coordinator, a read, a prepare and the client's router each
divide their own time by cause, at one clock reading per wait. From 50 ms on, the response carries that text, so one line in a mount's log has both sides.

## On twelve servers

One of twelve servers, under 800 mounts, was throttled one second after its neighbor had restarted.

| Observation | Cause | Change |
| --- | --- | --- |
| The mounts' logs seemed to show it leading 6 s later | A wrong reading. The slowest call of an interval is logged at the end of that interval, 5 s later | Such a line now says so |
| Two of its groups gave no answer for up to 1.2 s, and stayed slow | They went to the neighbor, whose loops were themselves 41 to 47% late while it caught up. Against a delay of 69%, no voter counts as slow | A much faster voter is preferred, and then one that is not catching up. The second preference has no test |
| By reading: with one follower down or slow, it would have kept its groups | The rule needed a faster majority, which among three is both followers | One faster voter suffices |

On one machine at 70% of the peak, the backlog grew for 2 to 2.5 s although detection takes 0.5 s. The server had got its groups back just before the fault, so it was
probably within the 5 s in which a new leader blames the group's load. A leader whose predecessor has just carried that load no longer waits.

## A saturated loop is not a slow server

With thousands of connections, one iteration of a saturated loop takes far longer than a tick, so the loop counted as slow. The load followed its group: the root's partition had 5 to 7 terms in 18 s, and each discarded all grants.
A prototype kept every hot partition in place. In a scaled model of the collapse, that alone raised the rate from 16 to 36 files/s to 231, but a hot partition could no longer leave a starved server.

The two cases differ in the CPU time of the loop's thread during the overdue ticks. It has the same weights as the delay, so a loop is never slow before it is known to be saturated. At 40% and above, the loop keeps its busiest group.
`SaturatedLoopTest` covers both cases.
