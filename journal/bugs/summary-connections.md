# Bugs in accepting and opening connections

## Too many clients stopped every server

With 1,200 clients and a limit of 1,024 descriptors, connections took the last descriptor. The next write of
`disk-state.tmp` failed, and all servers stopped together. The same error on a chunk read counted as damage.

| Option | Result |
| --- | --- |
| Keep spare descriptors, and close one before each `open` | Another thread's `accept` takes it first. Not built |
| Refuse a socket whose descriptor number is above a threshold | Needs no counter, but files may occupy the numbers that are meant for peers. Not built |
| A fixed reserve for peers | Their need grows with the cluster and with the square of the shard count. Not built |
| Divide the limit at startup, count connections, and let a peer displace a client | Chosen |

A connection's role is known only after its TLS handshake, so connections that have not authenticated have their own
share. A refused client keeps its connection until it has read the cause, and those connections have a share too.
Two other users had no bound: RocksDB kept every table open, and each chunk group held its directory open.

A released client takes any refusal for an incompatibility, and fails its call if every replica refuses. A new client
sees `is_at_capacity` and waits, because capacity returns when other clients leave.

## A slow name lookup kept a client from connecting

An attempt to connect ends after 1 s of silence, and its lookup ended with it. A lookup of 1.5 s therefore never
finished in time. Worse, Asio runs all lookups on one thread, so abandoned ones queued without bound.

A longer timeout only moves the threshold, and delays recovery after a partition. Lookups now outlive their attempt,
run in parallel, and are cached. An old result is used while its replacement is looked up, so a reconnect during a failover
never waits for DNS. The same kind of fault existed for a host whose first address drops packets: each attempt
began with that address. An address that did not answer now moves to the end.

`getaddrinfo` cannot be cancelled, so destroying a client still waits for its lookups in progress, as it did with Asio.

## Closed connections kept their memory

A server whose clients never read their responses holds at most 512 MiB of buffers per shard, but its resident size rose from 0.9 to
between 1.6 and 2.5 GiB. It was no leak: `dirty_decay_ms:0` removed the excess, and so did `lg_extent_max_active_fit:20`, which is now set.
By default jemalloc does not split a free extent of over 64 times the request. The likely trigger was `oversize_threshold:0`
([large-files.md](../large-files.md)), before which such extents were unmapped at once.
