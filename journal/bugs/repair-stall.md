# The repair of a failure domain stalled all clients

Seen on 60 servers ([sixty-servers.md](../sixty-servers.md)). An independent tester (a model) reproduced the symptoms with 20 servers on one
machine, each behind a link of 50 Mbit/s. Whether the run on 60 servers had the same cause is not known.

## Cause

Each of a server's 4 incoming moves kept 2 MiB of log in flight. That queue took longer than the peer timeout of 225 ms, and each false timeout
deposed the leaders of groups with two live replicas.

## Fix

A learner's window starts at 32 KiB. It grows with each append that is acknowledged before the next tick, and shrinks with each that takes two
ticks. The learner also gets twice the log's growth per round trip, so it catches up with a slow disk too. A snapshot's chunks shrink to
128 KiB if they are acknowledged late.

Our runs shared 32 cores with other work, at a load average of up to about 70.

| Window | Runs | False peer timeouts | Lowest rate, of 3,000/s | Longest operation |
| --- | --- | --- | --- | --- |
| 2 MiB (the tester's runs) | 3 | 230 to 245 | 42 to 89/s | 4.9 to 12.6 s |
| The bytes acknowledged in the last 3 ticks. A burst of late acknowledgements opened it | 1 | 9 | 279/s | 6.9 s |
| By the age of each append. Chosen | 1 | 0 | 1,000/s | 3.5 s |
| The same, later, with other fixes and another load | 3 | Not recorded | Not recorded | 0.17, 0.33 and 0.84 s |

## Open

The repair still fills a slow link, so clients that offer a fixed rate may fall behind for some seconds. The log of a restarted voter
is not paced by the link.

## Chunks

An independent tester (a model) measured the repair of chunks at 5581c9f, with 10 servers, downlinks of 50 Mbit/s and one of 5 failure domains killed.
`ChunkFetcher::download_chunk` had only a fixed limit of 256 MiB/s.

| Workload | Longest operation |
| --- | --- |
| Files of 4 and 16 MiB, 2 runs. `status` reported `unavailable` | 10.0 and 14.6 s |
| Control: no repair | 0.02 s |
| Control: files of 32 KiB, which have no chunks | 0.11 s |

Each group had a whole chunk in flight. `FetchWindow` now bounds a server's fetches together, in units of 128 KiB, so that each takes about 90 ms.
The longest operation of the same workload then took 0.55 s. A target of 30 ms above the lowest latency gave 0.11 s, but one source with a latency
of 40 ms then slowed all fetches to 20 MiB/s, where they now reach the fixed limit.

## Test and cost

`SlowLinkRepairTest`, `FetchWindowTest`. Where a read of 128 KiB takes over 45 ms, a server fetches only one at a time. A fast real network was not measured.

`LearnerWindowTest`. A learner whose round trip, with its sync, exceeds 25 ms gets little more than 32 KiB per round trip. The first repair with this window took
12 s. Its duration on a fast network was not measured.
