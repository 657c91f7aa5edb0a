# Three requests for a published file

**Problem.** POSIX acknowledges the create, the `fsync` and the rename separately, so three requests and three log entries are the limit. With 800 mounts, a file took 6.8 requests and 4 entries, and the leader's event loop was the bottleneck.

## Changes

The gains alone are from prototypes on 12 servers with emulated delays.

| Change | Gain alone |
| --- | --- |
| A fence release recalls and grants nothing. Its grant had made the concurrent rename recall the file from its own client | 7.7 to 6.2 requests, 16% more files/s |
| The next mutation carries the release | One request and one entry. No measurable speed beyond the first change |
| The create carries the predicted lookups | Two requests. With the release omitted too: 3.3 requests, and 11 to 33% more files/s |

The last write cannot carry the release, because the descriptor outlives `fsync`. CURP would save a round trip, but triples the clients' messages.

A release is carried only while the fence is certain to be valid, because only the reply to a release of its own reports a revocation. If the carrier fails, the client sends that release. A new `open` does not wait for a queued release: its acquisition carries it.

## Counts

Four mounts on three local servers publish into one directory three levels below the root. The temporary file alternates between that directory and a private one. The figures are the servers' counters per file.

| Rate per mount | Build | Mutations | Log entries | Queries | Recall acknowledgements | Renewals |
| --- | --- | --- | --- | --- | --- | --- |
| Closed loop | 0.3.0 | 4.0 | 4.0 | 2.31 | 0.04 | 0.06 |
| | Now | 3.0 | 3.0 | 0.03 | 0 | 0.05 |
| One file in 3 s | 0.3.0 | 4.0 | 4.03 | 5.72 | 0.78 | 0 |
| | Now | 3.0 | 3.06 | 1.91 | 0.62 | 2.0 |

At a low rate the mutations and entries meet the limit, but the requests fall only from 10.5 to 7.5. Every lease has lapsed when it begins, and its path crosses several partitions.
The queries and acknowledgements were not traced. A likely cause is the output directory's attributes: the kernel's path walk fetches them, and the next change by another mount recalls them.
Random temporary names cannot be predicted, and cost one more lookup.
