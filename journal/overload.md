# Overload

## Problem

`tetherfs bench overload` offers twice the capacity with a timeout of 2 s, and then 40% of it. On three servers of one event loop,
on a loaded machine, the capacity was 61,000 mutations/s. Goodput fell below 4,000/s within 5 s, and was 0 for the whole recovery phase.

A client wrote each request at once, into up to 32 MiB of its own buffer and the sockets'. A request there cannot be withdrawn, so once
the queue was 2 s long the servers executed only requests whose callers had left.

## Options

| Option | Result |
| --- | --- |
| Send the remaining time with each request | The server cannot see how long it then waited in a socket, which is where the queue is. Not built |
| Send a deadline on the wall clock | A client with a wrong clock would never be served. Not built |
| Send a deadline on the server's monotonic clock, which each response reports | Chosen. A stale reading costs one refusal, and that carries a new reading |
| Limit a connection's unanswered requests | Lock waits and one stalled partition would use up the limit. Not built |
| Limit the requests that the server has not read | Chosen. Any response or pong proves how far it has read |
| Send waiting calls in order of arrival | Each would leave just before its deadline. Not built |
| Send the newest first | Calls without a deadline, which are all of a mount's, could starve. Not built |
| In order of arrival, but a call that has waited an eighth of its timeout goes last | Chosen |

A ping at a full window measures how long the server takes to read. The window halves if that exceeds the round trip by 10 ms, and
otherwise grows by half.

The queue behind the socket is bounded as in CoDel: only a standing queue delays even the fastest mutation of an interval. A mutation
is refused if that latency exceeds 1/32 of its remaining time. A slow disk would trigger this on an idle server, so it applies only
with 1,024 requests in progress. A refused call backs off and is retried until its deadline, so callers see no new error.

## Measurements

With all of it, and 1/16 in place of 1/32, the same run kept 116% of its capacity of 33,000/s; the machine's load varied that much.
Latency after the overload stayed near 100 ms, so the fraction was halved. The three mechanisms were not measured separately.
`tests/unit/rpc/overload_test.cpp` has a test for each.

On an idle machine of 32 cores, with `--threads 12 --seconds 8 --no-cache`:

| Run | Capacity | Goodput | Recovery |
| --- | --- | --- | --- |
| 1 | 105,000/s | 68% | 2.3 s |
| 2 | 92,000/s | 66% | 2.8 s |
| 3 | 103,000/s | 73% | 3.0 s |

The collapse is gone, but the targets of 80% and 2 s are missed. The first guess was the cost of refusals. In a profile of the overload
phase, taken on the loaded machine, sending them does not appear. Store writes have 10% and searches of cached pages another 10%. A likely
cause, not confirmed: the workload deletes a file only once its creation is acknowledged, so a backlog makes the directories grow.
Late calls also keep the servers saturated until their deadlines, 2 s after the overload.

## A window for mutations

Late calls were sent as fast as the servers read them, so the servers' queues stayed at the point of refusal until the last one had
expired. New calls waited in those queues, or were refused and backed off.

| Option | Result |
| --- | --- |
| A fixed limit on late calls in flight | A burst over a long round trip would become late, and then crawl. Not built |
| A window per connection, sized by latency | Lock waits and one stalled partition would use it up, and a retry would pass for a new call. Not built |
| A window per client and partition, for mutations with a timeout, sized for 1/64 of that timeout | Chosen. It doubles while nothing finishes, so blocked mutations delay others by about 100 ms |

Servers then need to refuse only when thousands of clients each fill their smallest window. A call takes its sequence number after it has
waited, so late calls no longer hold back the watermark that discards stored replies. The same command on the idle machine:

| Commit | Capacity | Goodput | Recovery |
| --- | --- | --- | --- |
| `8af438f`, without the window | 255,000/s | 80% | 1.8 s |
| `a68d2d2`, two runs | 256,000/s; 250,000/s | 107%; 118% | 1.4 s; 0.85 s |

Goodput above 100% means that the closed loop underestimates the capacity. Late calls still kept the windows full, so any further delay
pushed new calls beyond 100 ms. A late call now aims for a quarter of the latency. In alternating runs of 6 s on the loaded machine, recovery
took 0.48, 0.82 and 0.48 s with that, and 0.79 and 0.84 s without it. Two earlier runs without it had taken 0.78 and 1.9 s.

## A busy loop lost its leaderships

`OverloadTest.LargeWritesOnManyConnections` saw elections in 6 of 6 runs on two CPUs beside three or seven busy processes. The guess was
that the leader got no CPU. A log of long iterations showed one of 663 ms, of which 235 ms were its own CPU time: it served 30 ready
connections, each with a frame of 4 MiB, before it ran a timer. The time slice of `RpcServer` still let every connection deliver one frame.

| Option | Result |
| --- | --- |
| Stop after a time slice, and poll again | epoll returns the same descriptors first, so the others starve. Not built |
| Keep the remaining events for the next iteration | The loop then ticks, but reads its peers too late and finds them silent. Not built |
| Send beacons from another thread | Hides a stuck loop, unless it measures progress, and appends still go unanswered. Not built |
| Inbound connections without replication traffic wait in a queue that gets 2 ms per iteration | Chosen. Large responses wait there too |

Half of the runs still failed. When a connection to another replica finished its handshake, it serialized all waiting requests at once:
32 MiB into new memory, which took up to 320 ms of CPU time in page faults. A connection now sends one large request per iteration.
Four of six runs failed after that too: on this virtual machine each copy of 4 MiB into untouched memory took 20 ms, and an iteration had three.
With chunk transfers on loops of their own, six of six passed beside seven busy processes. `LargeBatches` did not fail in any of these setups.
