# The latency and the cost of a commit

"Quiet" figures are single runs of 2 to 4 s on an idle 32-core virtual machine whose servers share one disk. Differences under 5% are
noise. `mix` ran with `--no-cache --files 50000 --threads 12`, on servers of 4 event loops.

## Problem

One client's create (`bench create --clients 1`) took 0.64 ms on the quiet machine and 1.1 ms on a loaded one. Its floor is two round
trips and a sync, 0.36 ms. Under load, the log's thread took 12 µs per `mix` operation and peer messages 8 µs, and 25 µs went to that
thread with 12 servers.

## Latency

A create wakes six sleeping threads in a row, besides those inside the sync: the leader's loop, the follower's loop, its log thread,
its loop again, the leader's loop and the client. The leader's sync already overlapped the follower's, and a peer connection already
ended on the loop of its group.

The first guess was that the way of syncing mattered. One write of 512 bytes and its sync, in µs:

| Method | Loaded: median | CPU of the caller | Quiet: median | Quiet, two at once |
| --- | --- | --- | --- | --- |
| `pwrite` and `fdatasync` (kept) | 360 | 140 | 126 | 181 |
| The same with `O_DIRECT` | 328 | 102 | 125 | 200 |
| `O_DIRECT` and `RWF_DSYNC` | 313 | 100 | | |
| That through AIO, and waiting | 330 | 41, and a kernel worker's | | |
| That through AIO, and polling | 4,145 | | | |

The disk has no FUA, so every method is a write followed by a flush. AIO leaves the flush to a kernel worker, which only moves the hop.
With polling, that worker probably waited behind the polling thread. `O_DIRECT` would also turn the sync marker into a third I/O.
Syncing on the event loop was not built: a stalled disk would stop reads and look like a dead server.

So the threads stay, and poll instead of sleeping while one client makes a series of commits.

| Quiet, two runs each | Median, ms | p99, ms | Server µs per create |
| --- | --- | --- | --- |
| Sleeping | 0.64; 0.64 | 1.22; 1.34 | 620 |
| Polling for 2 ms after each proposal | 0.44; 0.46 | 0.97; 0.95 | 1,560 |

The polling later [grew to 10 ms](mount-mutations.md#wake-ups).

That CPU is acceptable only if nobody else needs it. A rule based on the gaps between proposals alone would fire by chance: at 410
random entries a second, more than half of the gaps are under 2 ms. The rule therefore also counts the server's clients and the
machine's runnable threads. With polling forced on an overloaded machine, a create took the same 4 ms as without it.

## Cost

A sync costs 100 to 140 µs of CPU and a peer batch 25 µs, whatever they hold. Proposals therefore wait for a multiple of an interval on
the wall clock, so that all shards and servers send together, and the log syncs at two fixed phases of that interval.

| Quiet; interval | 3 servers, 256 clients: µs; p99, ms | 1,024 clients | 64 clients | 12 servers at 60,000/s |
| --- | --- | --- | --- | --- |
| None | 72; 8.3 | 57; 17 | 116; 5.3 | 111; 6.0 |
| 0.5 ms | 68; 8.6 | | 106; 5.4 | |
| 1 ms | 70; 9.5 | 54; 19 | 103; 5.7 | 104; 6.4 |
| 2 ms | 68; 10.9 | 53; 18 | | 98 and 103; 7.0 and 7.3 |
| 2 ms, with one sync | 66; 10.5 | | | 97; 7.6 |
| 3 ms; 4 ms | 64; 10.3 | | | 102; 9.8 |
| Chosen by `CommitPolicy` | 66; 8.6 | | | As 2 ms |

The gain is about a tenth, where the counts promised more: on the loaded machine, 2 ms cut syncs from 36 to 17 per 1,000 requests and
peer batches from 180 to 72. The second sync stays, because on a real network the entries of other leaders arrive after the first.

With 1,024 clients on the loaded machine, a profile then gave 2.6 µs per operation to the log's thread and 1.7 µs to Raft and
replication, without their share of the allocator and of protobuf. Copying entries into appends was 0.2% of the server's time and
parsing batches under 0.7%, so a format without copies was not built. Log records are now encoded without a message object, which was
not measured by itself.

## Many clients at a moderate rate

[A trace](commit-latency.md) found that a create spent 7 ms inside its server at a quarter of the peak, against 2.5 ms for a bare commit. The rules above had been tuned for one client and for saturation.

| Finding | Change |
| --- | --- |
| 50 to 100 mounts looked like fewer than 16 in 100 ms, so the server polled: 19 ms of CPU per file at a low rate | Clients are counted over 1 to 2 s |
| The interval started at 1,000 mutations/s, where two mutations of different groups share almost nothing. With its sync phases it adds about 2 ms | It needs a utilization of 75%, and four mutations per interval |
| A commit waited for one follower, and an idle loop hedges only at its next tick | Below that utilization, a server with many clients sends entries to all members |
| Each connection carried batches in one direction, so TCP acknowledged them separately | Both directions share one |

Per file, with 3 servers of 4 loops and 40 mounts on a machine with a load average of 130, one run of 8 s each. All four changes were measured together, and that machine cannot show latency.

| Load | Peer batches | Their empty acknowledgements | Syncs | Sleeps of threads | Servers' CPU, ms |
| --- | --- | --- | --- | --- | --- |
| 300 files/s, before; after | 7.5; 9.2 | 4.4; 3.1 | 2.8; 3.1 | 23; 26 | 2.5; 2.8 |
| Closed loop, before; after | 5.7; 4.9 | 2.5; 1.4 | 1.3; 1.1 | 10.0; 9.2 | 1.4; 1.2 |

So the third member costs CPU time at a moderate rate. **The target of 0.6 ms per file is missed** with four entries and seven requests per file.

A commit with three members still wakes eleven threads: the leader's loop four times, each follower's loop twice, and three log threads. The end of the leader's own sync [now waits](server-cpu.md) for the follower's acknowledgement to wake the loop.
Until the log recycles its segments, one sync per 512 KiB also extends the file, which a background thread could do.

## Idle servers

An idle server of 60 had 440 context switches a second: 160 ticks, and about 190 beacons each way. An idle shard now skips two ticks of
three, and beacons are 75 ms apart instead of 50. The peer timeout has one more tick, so a stalled sender is tolerated for as long as
before. With beacons every 100 ms and that tolerance, a paused leader could not be replaced within 300 ms.

On the quiet machine, an idle server then used 0.020 cores among 12, and 0.021 among 60. Before, it used 0.028 among 12, and 0.032 among
60 on a loaded machine. The earlier 0.06 on 60 separate machines was not measured again.

Servers that start at the same time could then [double their idle batches](bugs/simultaneous-start-doubles-beacons.md).
