# Bounded connections

## Problem

Each shard opened a connection to each shard that it called, even on its own server, and never closed it. After 10,000 renames across directories, three servers of 16 cores had 2,256 connections, and 8,085 with 32 cores.
Sixty servers of 64 cores would need 491,000 descriptors each. With few local ports, a rename blocked for over 40 s, and no log named the cause.
Clients added one connection per shard that they called often, and one per transfer loop. With 4,000 mounts, servers reached their limit of 20,000 descriptors.

## Between servers

| Option | Verdict |
| --- | --- |
| Closing idle connections | A busy cluster still uses all pairs |
| One connection per pair of servers | One loop would carry all of it, and Raft's batches would change threads twice |
| Each shard calls the shard with its own index, which relays | Chosen. Raft needs that connection anyway. A relayed call has two more thread handoffs |
| Also four direct connections per shard, for frequent calls | Chosen. That covers the relays of a hot partition |

The same 10,000 renames now leave 220 connections, as many as before them. If the relaying loop is stuck, a shard uses the next index. Falling back to direct connections would open all pairs to a paused server.

## Clients

A limit in each client cannot bound the sum, and would slow down a few busy clients. So the server counts the connections that a client declares optional. A flag in its responses saves the handshakes of refusals.
The limit does not depend on the total count: the first clients would then take everything, or all would close and reopen together.

`ManyClientsTest` reaches the limits in virtual time. No run with thousands of mounts has checked them. By these limits, a server of 4 cores among 60, with 4,000 mounts, has at most 4,000 shared and 2,048 optional connections of clients, and about 1,200 of servers.
**The connections for chunks have no hard bound.** Above 512, they close after 3 to 6 s without use, and a writer stays with one chunk group. A mount that reads from all servers every few seconds still keeps them.
