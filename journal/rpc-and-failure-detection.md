# RPC and failure detection

## Problem

A client must leave a dead, paused or cut-off server within a fraction of the 500 ms failover
target, without abandoning a request that is merely slow. At its deadline it must say truthfully
whether a mutation was certainly not applied. Messages are the largest CPU cost of an operation.

## "Not applied" must be exact

The obvious design executes every request frame that arrives and relies on stored replies. That
applies a mutation once, but it can misreport it: of two copies of one frame (a retransmission, or a
duplicate in the simulator), one may be proposed while the other is answered `kNotLeader`. The client
would then return *unavailable* for a mutation that was applied. This was found by reasoning, before
any run.

| Option | Result |
| --- | --- |
| Report *outcome unknown* whenever a request was sent | Always true, but a minority's refusal becomes indistinguishable from a lost reply |
| Keep a window of answered ids and their responses | Exact, but holds responses in memory for every connection |
| Execute only ids that rise, and answer `kInterrupted` for others that are not in progress | Chosen: one integer and the set of active ids. A reordered request costs a retry, and TCP does not reorder |

For the same reason a request waits for the handshake. The kernel of a paused server accepts
connections, so a request sent behind `hello` would be "maybe delivered".

## Detecting a silent server

A timeout per request cannot tell a slow request from a dead server, so silence is measured per
connection, with pings. Four details matter:

- The monitor counts checks, not elapsed time, and skips a check that runs late. Otherwise a client
  that was itself paused would fail every server on waking, before reading their replies.
- After 200 ms the calls fail but the connection stays, and new calls fail at once. Until the
  election ends, followers keep hinting at the paused leader; with a fresh connection each hint would
  cost another 200 ms. A server that only stalled is usable again as soon as its `pong` arrives.
- Silence of one shard makes the server's other shards suspect until one answers a ping. At first each
  connection judged alone. With 64 clients and a two-shard server stopped by `SIGSTOP`, the longest
  stall was then 453, 337 and 259 ms in three runs, and afterwards 348 and 338 ms. The machine was too
  busy for these runs to show a gain; the change removes the case of one call waiting 200 ms per shard.
- Backpressure stops the server from reading pings, so a paused connection sends pongs unasked.
  Connections between servers are not paused for active requests: those requests wait for
  replication traffic on the same connections, which would deadlock.

Refusing excess requests from servers was not enough. The simulator found a stall in which prepares
that waited for a lock filled the limit, and the holder's next message was refused. Transaction
messages are therefore exempt from the limit of a connection, and have headroom above that of a shard.

## Cost of a round trip

`Router::call` with an empty query to an `RpcServer` over loopback, one thread on each side, jemalloc,
one 3 s run each on a 32-core AMD EPYC VM that was also compiling. CPU is user plus system time per
call, in µs. The measuring program was not kept.

| Connections × calls in flight | Calls/s | Client | Server |
| --- | --- | --- | --- |
| 1 × 1 | 10,900 | 6.4 + 30.9 | 4.4 + 31.4 |
| 256 × 1 | 98,400 | 3.0 + 7.1 | 1.8 + 6.8 |
| 1 × 16 | 146,000 | 1.3 + 1.7 | 0.8 + 1.9 |
| 1 × 256 | 650,000 | 0.75 + 0.14 | 0.45 + 0.11 |

The first row includes a sleep and a wake-up per call. In the second, the profile is flat and mostly
in the kernel's TCP path.

The aim was one read per readiness event. `strace -c` shows two: Asio 1.22 tries each new read
speculatively, and it fails with `EAGAIN`. Its `async_wait` avoids that read but calls `epoll_ctl`
instead (`epoll_reactor::start_op`). Asio also polls once without blocking before each flush. Alone in
a loop, the failed read costs 0.37 µs and the poll 0.18 µs, against 8.6 µs per unbatched call, so Asio
stayed until wake-ups dominated the cost; see [the request path](request-path.md).
