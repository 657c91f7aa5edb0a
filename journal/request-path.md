# The request path

## Problem

At 5,000 `mix` operations/s, three servers made 27 system calls per operation: 9.6 `epoll_wait`, 9.4 `recv`, 5.0 `send` and 1.0 `epoll_ctl`.
The kernel had 65% of their CPU time, and 35% at saturation. A message needs one `send`, one `recv` and at most one wake-up. Below that,
only fewer and fuller messages help. Figures are from a loaded machine unless they say otherwise.

## The event loop

Asio 1.22 tries each read before it polls, polls again before deferred work, and wakes a loop with `epoll_ctl`. None of that can be
turned off, so the loop now uses epoll directly, level-triggered. Threads for blocking work wait on a condition variable. Timers are
in a heap with reused slots. Both versions at the same time, at a load average of 48, which enlarges all batches:

| Per operation | Asio | epoll |
| --- | --- | --- |
| System calls | 7.7 | 4.8 |
| `epoll_wait`, `recv` | 1.5, 3.2 | 0.6, 1.5 |
| Server CPU | 246 µs | 232 µs |

The removed calls were the cheap ones. io_uring was not tried: it would save the entry into `send`, and the cost is TCP's work behind it.

## Pacing the loop

A loop that sleeps between polls handles more input per wake-up. That would slow a client that waits for each response, so a client marks
a call that directly follows a response, and a shard paces its loop only while most requests are unmarked. Twelve servers of four loops on an idle
machine of 32 cores, `bench mix --no-cache --clients 512 --rate 60000 --files 50000 --seconds 7`, three runs each:

| `batching_microseconds` | Server CPU per operation | p50 | p99 |
| --- | --- | --- | --- |
| 0 | 106 to 112 µs | 1.4 to 1.5 ms | 29 to 63 ms |
| 500 | 103 to 106 µs | 1.8 to 1.9 ms | 7 to 72 ms |
| 1,000 | 98 to 103 µs | 2.3 to 2.5 ms | 8 to 311 ms |

An experiment on the old servers had saved 37% with 1 ms, so far more was expected. The default is 500. Its gain is small here, and it has
not been measured on a network where each segment costs more. Three saturated servers of one loop used 48 to 52 µs per operation, with 256 clients.

## Measured and left out

| Idea | Measurement | Why not |
| --- | --- | --- |
| A pool of coroutine frames | jemalloc allocates and frees a frame in 7 ns. Ten nested coroutines take 0.2 µs in all | At most 0.1 µs per request |
| An arena for each request | Parsing and freeing a `create`: 0.176 µs on the heap, 0.186 µs in an arena | No gain, and a move out of an arena is a copy |
| OpenSSL keeps its buffers; and reads ahead | A record of 150 bytes, both ends: 2.46, 2.27 and 2.16 µs | 32 KiB per connection for 1% of the CPU |
| A TLS record layer of our own | The cipher alone takes 0.74 µs of those 2.46 | Up to 7% at saturation, for cryptographic code that nobody else reviews |
| `TCP_QUICKACK` off on one-way peer connections | Pure acknowledgements were 16% of the segments with and without it | No gain. Carrying both directions on one connection should remove them, and was not tried |

The first four are loops with warm caches. In a saturated server, the allocator has 5 to 6% of the CPU time, protobuf 6% and OpenSSL 10%.

## One connection per client and server

4,000 clients would hold 128,000 metadata connections to a server of 32 shards. With one connection each, most requests must change shards.
Relaying a request and its response costs 1.2 µs of CPU with 64 in flight, and 7.7 µs with one, when each loop has to be woken.

That is too much for a busy client and irrelevant for a quiet one. A client therefore starts with one connection, to a random shard, and
opens another in the background once its calls to a shard are 16 ahead of one per second. Chunks keep their own connections, per shard.

Closing idle connections makes handshakes frequent. A resumed one costs the server 370 µs in place of 717. Sessions stay in the server's
memory, so that a revocation can drop them. Both sides still verify the certificate again.

## Silent servers

While one of five servers was cut off, some call took 220 ms in every second. The first guess was that a client forgets the silence
when it reconnects. It does not: with 200 busy clients and a stopped server, only the first second had a slow call. The remaining explanation,
which was not reproduced, is that each pool of each quiet client finds out for itself. Responses now name the servers that their sender finds
silent, and a client pings those before it uses them. It ignores the report for a server that has just answered.
