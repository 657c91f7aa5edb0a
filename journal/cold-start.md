# The start from idle

## Problem

With 4,000 mounts on 60 servers, two of six starts after half a minute of idleness collapsed for 6 and 9 s. One server then had 7,300
descriptors, against a median of 2,400.

## Reproduction

`bench cold-start` with 1,200 clients on a shared machine was bound by the clients' own event loops, as its slow-call lines showed. The simulator therefore got a
cost per frame and per handshake at each server. The runs below have 30 servers, 4,000 clients with two callers each, 100,000 calls/s and a
round trip of 2 ms. The costs are assumptions, not measurements. Each row is one seed, and `ColdStartTest` is a smaller copy.

The first guess was that a lease arrives lapsed once the root's queue exceeds 360 ms, so that every call needs the root again. With one caller
per client and open connections, a queue of 520 ms cost only 11% of the first 250 ms. TLS resumption and cryptography off the loops existed already.

What did slow the start was handshakes. A client connected to the root's leader, gave up after 200 ms, and connected to both followers. It treats
a partition as hot only after a response has said so.

| Idle; frame; handshake | Served in each 250 ms, before | After | Handshakes at the root's three servers, before | After |
| --- | --- | --- | --- | --- |
| 30 s; 130 µs; 0.6 ms | 76, 96, 112% | 88, 102, 100% | 2,014 | 450 |
| 200 s; 60 µs; 1 ms | 28, 49, 87, 228% | 92, 103, 99% | 8,885 | 803 |
| 200 s; 130 µs; 1 ms | 22, 37, 63, 139% | 77, 113, 98% | 9,062 | 856 |

## Changes

- From 10 servers on, a client always routes to the root as to a hot partition: on an existing connection, or else through a random server.
- A slow handshake no longer marks a server as unresponsive while another connection to it works.
- The listener has its own event loop. It shared that of shard 0, which has the root. The simulator does not model this.

The first two were measured only together. The model never collapsed for seconds, so the real collapse may have a further cause.

## Question for many machines

Does a start from idle still collapse, and what do the slow-call lines then say? The 2 s stall of all hosts without a fault is not traced either.
Twenty servers and ten client hosts should answer it. On each host, with the same T:

```sh
tetherfs bench cold-start --config client.toml --clients 400 --rate 6000 --files 2000 --shared-directory reference \
  --start-time T --no-server-figures --log-slow-calls --json
```

## Answer

At `fc6b0c90`, on twelve 4-core servers and ten 8-core hosts with a round trip of 4 ms, one run had 4,000 clients, 50,000 calls/s and `--idle-seconds 40`.
It did not collapse. The first 250 ms served 73% of the offered load, and every later interval at least 97%. The longest call took 315 ms.
The first phase, which follows the preload and a shorter pause, had a call of 680 ms. Its slow calls were lookups in the root's partition, with failed attempts at two servers.

No stall of all hosts occurred, there or in 60 s of `mix` and `publish` through 400 mounts. The cause of the 2 s stall thus remains unknown. The run had a quarter of
the load that collapsed, so only the full size can show that the collapse is gone.

## Work that still grew with the clients

On 12 servers with 4,000 library clients, a start from idle recovered in 0.25 s. The first contact stalled calls for up to 680 ms, and all 3,193 logged
calls were lookups in the root. Its server attributed 95 of their 255 ms to its read queue, and other servers found its loop silent.
The other 160 ms are not traced. A slow call now also reports the two waits that had no label: the queue between two shards, and a wide recall.

We profiled the root's loop with 4,000 clients and 10 servers on one overloaded machine.

| Work | Before | Change | After |
| --- | --- | --- | --- |
| Forwarded requests had no time slice | The longest iteration took 57 and 15 ms of CPU time in two runs | They start in slices of 2 ms. Parsing is still not sliced | 16 and 24 ms. The runs do not separate the versions |
| Each certificate walks all sessions, 40 times a second | 4 to 5 times the cost of the relays' reports, and up to 4% of the loop | A B-tree of pointers replaces the `std::map`, so the misses overlap | 1.1 times, from few samples |

Each client's first lookup still reaches the root's leader. Resuming a lapsed lease through a relay instead was not built. It does not help a first
contact, and a relay's timeout of 50 ms would double the handshakes of a start from idle.
