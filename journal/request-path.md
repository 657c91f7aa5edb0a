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

The removed calls were the cheap ones.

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

Once the other costs had fallen, three such clusters side by side at 23,000 operations/s used 114, 105 and 98 µs at 0, 500 and 1,000.
Pacing at first began at 250 requests/s per loop, where it delays every request and batches almost none. It now needs two requests per interval.

## A second budget

`perf` on three servers of four loops with 256 clients, in µs per operation. The machine's load alone moves the total between 53 and 100, so
later comparisons ran their variants at the same time, which resolves about 1 µs.

| Part | At `c7f533c` | At `0c94996` |
| --- | --- | --- |
| `send`: TCP, including the receiver's half on loopback | 13.9 | 10.8 |
| `send`: waking the receiver | 4.9, and 12 with idle processors | 2.1 |
| `recv`, `epoll_wait`, sleeping | 12.1 | 7.0 |
| TLS | 9.4 | 6.3 |
| `runtime`, `rpc` and `server` | 7.3 | 6.7 |
| Log and replication | 15.9 | 8.2 |
| Apply, store and handlers | 19.5 | 15.9 |
| Protobuf and the allocator with an unknown caller | 14.3 | In the rows above |
| Total, with the remainder | 100 | 59 |

An operation takes 1.08 requests, 1.3 `send`s and about 1.4 TCP segments from the servers, and 1.6% of the requests change loops. So the counts
are near their limit, and each message's own cost remains: a bare echo server needs 7 µs per request on this machine. **The 15 µs planned for
everything between the socket and the handler were missed by a factor of two.**

## Pacing the client

The surprise was that servers pay for waking their clients: on loopback `send` runs the receiver's wake-up, and on a virtual machine that
interrupt is expensive. A busy client's loop therefore polls on a timer. Across a network only the client's host gains.

| Client's loop, on the idle machine | Server µs, 3 servers and 256 clients | Server µs, 12 servers at 60,000/s | Client CPU seconds in the latter |
| --- | --- | --- | --- |
| Sleeps in `epoll_wait` | 61 | 100 | 22 |
| Spins before it sleeps | 61, for 0.1 ms | 83, for 1 ms | 55 |
| Waits 300 µs after each input | 58 | 86 | 17 |

Each is one run. A fixed delay would quintuple the latency of a sequence of fast reads, so the interval follows the harmonic mean of the
latencies. With a quarter of that mean, waking still cost 4.8 µs, against 7.6 unpaced and 1.4 with a fixed interval. With half it costs 2.1.
A mount's loop is never paced, because upcalls would wait too.

## Smaller steps

| Change | Measurement | Kept |
| --- | --- | --- |
| Protobuf and jemalloc linked statically | 65 to 66 µs with 256 clients and 55 to 51 with 1,024; one run each on the idle machine | Yes |
| OpenSSL keeps the buffers of connections with over 32 reads/s | 1.0 µs less, in each of six pairs that kept all buffers | Yes |
| A TLS record layer of our own, in `0a52d1a` | TLS took 2.4 to 3.6 µs instead of 6.3 | No: cryptographic code belongs in a widely reviewed library |
| Kernel TLS | This kernel is built without it | Not measured |
| io_uring with multishot receives and batched sends | 5.8 instead of 7.1 µs in an echo server, mean of four | No: 2% for a second implementation of sockets, since containers often forbid it |
| Edge-triggered epoll; Reno instead of BBR | 7.3 µs each in that server | No |
| All `recv`s first and all `send`s last, for the instruction cache | 4.5 µs more | No |
| ThinLTO | Within the noise of 3 µs | No |
| Code in huge pages; larger allocator caches | 1.3 µs more; 0.6 less | No |

On the idle machine, `a68d2d2` needs 61 µs at 132,000 operations/s with 256 clients and 20,000 files, and 73 µs with a million files. With 1,200 clients
it needs 53 µs at 232,000/s, and twelve servers need 93 to 96 µs. The targets of 40 µs and 300,000/s are missed. Of the first figure, sockets and
wake-ups are 32% and TLS is 12%. Not tried: profile-guided optimization, and library calls that combine a lookup with `readlink`, `chmod` or an
overwrite, which would save up to 7% of the requests.

## Measured and left out earlier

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

## After writers, projects and metrics

On an idle machine, `mix --no-cache` with 1,200 clients took 55.6 µs at `bc7a32f`, against 50.2 at `42d504e`. The target was 35. Profiles of both at
the same time, on a loaded machine, showed no single cause:

| New cost | Share | Change |
| --- | --- | --- |
| `ERR_clear_error` before each TLS call | 0.7% | It now runs only if the queue has an error |
| Each store of an object decodes the old record, for its project's usage | 0.5% | A change of a directory's entries skips that |
| Wait profiles, metrics, larger records and messages | 0.1 to 0.2% each | None |
| Checkpoints, which make a short run pay for flushes that it used to postpone | Not in these profiles, whose runs were too slow to reach one | None |

The kernel had 40% of the time, TLS 11%, Protocol Buffers 8%, the row cache 6% and the allocator 4%. Half of TLS's share is in a dozen places,
probably the first accesses to a connection's OpenSSL objects. We prefetched a connection's buffers, its session and its `SSL` object before
each `recv`. Neither the totals nor the shares changed beyond the noise, so that was dropped. OpenSSL has no accessor for the cipher contexts.

## In longer runs

We expected the regression to shrink in runs of 21 s, in which `42d504e` also pays for flushes. It did not: three alternating pairs differed by 8, 20 and 14%
([figures](../docs/performance.md#servers)). **The target of 0.7 times `42d504e` is missed, and the regression remains.** Two profiles of 3 servers of 2 loops on a loaded machine:

| Part | Share of the servers' samples |
| --- | --- |
| `send`; `recv`; `epoll_wait` | 17%; 4%; 2% |
| OpenSSL | 11% |
| Applying entries, on all three replicas | 10% |
| The log's thread | 8% |
| Writing and flushing the store | 5.5% |
| Queries | 3% |
| The largest single function of ours, `RowTable::find_row` | 2.4% |

Checkpoints make those flushes more frequent, so they may be up to half of the regression. They were not measured by themselves. They stay, because they bound the
replay after a restart of all servers. Nothing else in the profile can give more than 2%, and nothing was changed.

`rename-race` had seemed 20% slower in runs of 3 s. In runs of 6 s the medians are equal, and the ranges are too wide to show the 6% of the
[directory barrier](directory-barrier.md#cost).

## Profile-guided optimization

`scripts/build_with_profile.sh` adds an instrumented profile and ThinLTO, which were measured only together. `mix` fell from 55.6 to 50.7 µs.
The build takes about three times as long and must mount, so it is not the default. A profile in the repository would avoid that, but is a generated
binary file that goes stale with each change.
