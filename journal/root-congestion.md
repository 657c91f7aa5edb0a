# Congestion at the root's server

## Problem

With leases, `mix --paths` reached 93% of the rate by handle on 10 servers with 600 clients. On 60 servers with 4,000 clients it ran
at 400,000 operations/s for a few seconds, fell to about 3,000, and stayed there. Figures below are single runs that cover 19 of
the 20 client hosts.

Every active client renews its lease with the root's partition, which made 18,000 renewals a second in all. The root's server had answered
1.6 million requests, against 0.3 million for the average server. Its event loop was 62% busy, but the process that carries its virtual
machine's network was at 90%. One of its followers had forwarded 260,000 requests.

Our reading is that the failure detector multiplies a delay:

1. After 50 ms, each of 4,000 clients pings 20 times a second.
2. After 200 ms they connect to the followers, with a TLS handshake each. A forwarded response renewed no lease, so every
   operation now needed the root.
3. After 1 s they close their connections and open new ones.

## First attempt: longer timeouts

| Change | Closed loop, operations/s | Longest stall | 300,000/s offered, root's leader killed |
| --- | --- | --- | --- |
| None (e34b158) | 99,000 | 4.1 s | 39,000/s, stall 6.0 s |
| Timeouts four times as long for up to 10 s after a silence, and forwarded requests continue a session (chosen) | 393,000 | 2.1 s | 224,000/s, stall 2.8 s |
| That, for 2 minutes, with renewals 50 ms before expiry instead of 100 | No result | | |

The two chosen changes were measured only together. Neither affects safety: a recall that cannot be delivered is waited out.

The congestion still occurred. Between episodes the rate was 430,000 to 520,000/s, and an episode ended after 1.5 to 2 s. They
recurred about every 9 s, which is when the longer timeouts end.

The third run never started: on all hosts the preload, which had taken under 20 s, took a minute. The killed server was declared lost
at about that time, so its replicas were being replaced. We do not know whether that or the change was the cause. On one machine with 8 servers and 400
clients, the same loss and repair caused no stall above 175 ms.

[Lease relays](lease-relay.md) removed the cause.

## Mounts

One run before the change had 190 mounts with one thread each beside 3,610 library clients: 7,300 and 262,000 operations/s, with the same
collapse after 7 s. It was not repeated.
