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
