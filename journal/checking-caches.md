# Checking client caches from outside

## Problem

A stale cache shows only if a client has held an item for a while, someone else changes it, and the client reads it again within
one lease of 400 ms. The existing scenarios change their items constantly, so servers soon stop granting them. No fault affected the network of
one client alone.

## Faults for one client

| Option | Result |
| --- | --- |
| One key per client, which the proxy recognizes | A connection exposes only the role of its peer, so this needs product code that only a test uses. Not built |
| A preloaded `connect` | Does not separate the library clients in the test's own process. Not built |
| Loopback addresses per host, with the proxy rewriting them in each cluster map | Chosen |

Stopping a client should rarely expose a lease that is counted from the reply: the recall waits in the same socket, and is read directly after the
renewal. Delaying all frames keeps the gap between the two. A sudden delay would exceed the client's silence timeout of 200 ms, so the delay grows at half the rate of
time, to 900 ms. Neither alternative was measured.

## The scenario

Each round has one item and one reader thread per client, so that a reader which blocks on one item does not stop reading the others. The writer waits for the
start of a fault, because a missing wait by a new leader is visible only in the first 400 ms. Readers poll without a pause just after a change and back off to 50 ms.
Half of the rounds read only one aspect of their item, so that the recall of a name cannot hide a missing recall of the listing.

Seconds until the violation for seeds 1 to 3, with start-up, at a load average of about 80 on 32 cores:

| Planted bug | Checker | Faults | Seconds |
| --- | --- | --- | --- |
| `no-recall` | `cache` | None | 10, 14, 15 |
| `no-lease-wait` | `cache` | `kill`, `isolate` | 37, 17, 9 |
| `lease-counted-from-reply` | `cache` | `delay-host-inbound` | 21, 15, 13 |
| `read-lease-never-expires` | `minority-refusal` | `isolate`, `isolate-paused` | 8, 9, 7 |

The scenario also found a fault that has nothing to do with leases: a read beside an `ftruncate` on the same mount returned a NUL byte that was never written.

## `minority-refusal` under leases

The old check required an isolated server to answer nothing, and never looked at the value of a read. The new one permits a read that starts in the first
400 ms of an isolation. In exchange, another client changes the files in exactly that period, and every read on every server must be current. The recorded
isolation of `isolate-paused` now includes the pause, because otherwise the resumed leader's answers would fall into the permitted period.
`no-read-barrier` is still caught, in 5 to 6 s.

## Not covered

- `freeze-mount` stops the daemon and its children, but not the calling threads. A caller that is starved inside the kernel is left to chance.
- All processes share one monotonic clock. Clock rates differ only in the simulator.

## Hot partitions on real servers

A partition is hot from 128 clients, and the black-box test had about 13, so it never ran a relay. `hot-path` adds 300. All active ones
read an item as soon as its change is acknowledged, because a stale grant may last only milliseconds. The run ends only once
`lease_extensions` has risen after the last fault, so it cannot pass without relays.

On a loaded machine, 100 s under all faults had 743,398 reads, 207 changes, 1.4 million extensions and no violation. With 160 clients
and `discard-replies`, it detected `certificate-passes-recall` in 10 of 10 runs, within 2 to 12 s.
