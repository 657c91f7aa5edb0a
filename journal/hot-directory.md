# One directory that all clients change

## Problem and limit

`bench hot-directory --clients 256` made 7,900 mutations/s on an idle machine, against a target of 50,000. A round of one client has two
counted mutations. It sends 6.25 requests to the directory's leader: a create, three lookups, a quarter of a listing, a prepare and a
decision. One event loop runs them, so the target leaves 40 µs per round, or 6.4 µs per request. Sending one TCP segment costs about 9.

All figures below are from a 32-core machine with a load average of 40 to 80.

## First bottleneck: waiting

The loop was only 63% busy. Each page of a listing needed an instant without any intent in the directory, and its claim stopped all
prepares until then. Each lookup of a renamed file waited for its resolution. The server counted 20,000 lock waits for 14,000 renames.

A page that starts no snapshot now conflicts only with intents in its range of cookies, and reads include pending commits
(parallel-commit.md).

## Second bottleneck: the loop

The profile was then flat, with 39% in the kernel and more in TLS, framing and parsing. The server's other three loops were nearly idle.

| Option | Result |
| --- | --- |
| Clients reach the saturated shard through the other shards | Chosen. The kernel's share of the loop fell to 16%, and the other loops rose to 60% busy |
| Followers serve lookups | Not built: a follower knows no pending commit and issues no grant |
| Split the directory over partitions | Not built: a rename within it would be a transaction, and a listing would need a snapshot of several groups |
| A hash table for grants | Not built: the B-tree is 7% of the loop, and eviction needs a deterministic order |

| Mutations/s, two series of 4 s runs | First | Second |
| --- | --- | --- |
| Before (c7f533c) | 4,570 | 5,180 |
| Now, with `offload_busy_percent = 100`. This includes the store's and the transport's changes | 9,460 | 6,000 |
| Now | 10,800 | 7,250 |

Relaying adds a hand-over in each direction, so it starts only for a saturated loop with three times the requests of any other. We
expected it to double the rate. It gained 14 to 21%.

## What remains

**The target is missed.** The loop still takes about 24 µs per request. No function has more than 5% of it: grants and sessions have about
11%, searches of the row cache 7%, the allocator 10%, and page faults of new memory 5%. Small functions that first touch a relayed
request stand out, which suggests cache misses. Reaching 6.4 µs probably needs lookups that run on several threads.

## A second attempt

The target was 35,000 mutations/s, or 57 µs of the loop per round. It took about 130. In a profile on a loaded machine, the kernel had 19% of the loop,
Protocol Buffers 13%, applying entries 12%, grants 9%, TLS 6% and the allocator 6%. No function had 5%.

| Option | Result |
| --- | --- |
| A creator that gets no grant on a polled name gets none on its file | Chosen. Its rename had waited for a recall of its own grant, which was one request in eight |
| Shards relay serialized batches, so the hot loop frees only its own allocations | Chosen. It also replaces a deep copy of each request. Not measured by itself |
| A hash table for lease sessions | Chosen. Their lookup fell from 1.4 to 0.6% of the loop |
| No grants in a busy directory | Not built. Without any caching the loop took 19% less, which bounds the gain. A mount uses each name several times, and each miss costs the loop more than a grant |
| Followers answer lookups after a read index | Not built. Reads are about a third of the loop, so at most 1.5 times the rate, and again without grants |
| Larger thread caches in jemalloc | 12,300 to 15,200 mutations/s, against 12,100 to 15,100 |
| [Profile-guided optimization](request-path.md#profile-guided-optimization) | 14,800 to 15,800 |

**The target is missed by more than half, and no change within one loop is likely to reach it.**

## Design: a directory hashed over partitions

Not built. A directory above a threshold of size and rate becomes 2^k *fragments*: hidden directory objects in different partitions, each with one
range of cookies. The directory's record lists them, and clients cache that list with its permissions item.

| Operation | Design |
| --- | --- |
| Lookup, create, remove | Go to the name's fragment, which has a copy of the permissions. A file is created in that partition. A client with an old list gets a redirect |
| Rename | Today's transaction, with the fragments as source and target. Most renames within the directory then cross partitions |
| `chmod`, `chown`, ACLs, retagging, sealing, `rmdir` | One transaction with an object lock on every fragment |
| `stat` and the first page of a listing | A read-only transaction locks all fragments and reads their times, sizes and entry versions. Later pages read those versions from each fragment's undo log, in the order of cookies |
| Parent links, the cycle check, path resolution | Links keep naming the directory, so a split rewrites no file |
| Split | Copy a range at one entry version, replay the undo log, and switch in one transaction |

At today's cost per request, 35,000 mutations/s need three fragments and 100,000 need eight. The obstacle is `stat`. The kernel asks for a directory's
attributes after each change in it, and each answer would lock all fragments. A mount must first answer permission checks without the
times. The design also changes fsck, forced recovery, subtree barriers, retagging and every client, so it needs a feature version of its own.
