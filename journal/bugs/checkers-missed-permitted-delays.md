# Two checkers rejected a permitted expiry and a permitted wait

**Found by** the simulator (`projects` 66000472 and 66000819, and `coding` 66000261, at 69046e8d). Both were defects of a checker. The product is unchanged.

## A lock expired after just under a lease without contact

**Cause.** The checker measured a client's silence with queries of its own, and assumed that a renewal arrives whenever a query does. The simulated network loses and delays single frames.

| Seed | No renewal was sent for | The next renewal | The leader had no renewal for |
| --- | --- | --- | --- |
| 66000819 | 0.97 leases, in a pause | Was lost, while two queries were answered | 1.15 leases |
| 66000472 | 1.0 lease, while the grant's reply was delayed | Was delayed beyond its timeout, while a query was answered | 1.14 leases |

**Fix.** The network reports each frame that it loses or delays. A query no longer counts as contact if a renewal of that host, or its response, was lost or delayed at that time.
That excludes a short delay, a request to another partition, and the queries before a response. A frame between two servers counts for every client, and a response for every partition.
An expiry still needs a whole lease without contact, and a renewal that the client fails to send excuses nothing.

**Test.** `ContactHistoryTest`, and both seeds pass. With a leader that lets a lease lapse after 0.45 periods, the first, wider version of this rule failed the same number of 80 `library` seeds as the old rule, two.

## No new operation returned for 1.4 s

**Cause.** A client had been killed while it held a fence. After the faults, the only running call truncated that file to zero, and so waited for the fence's revocation.
That wait is [documented](../../docs/writers.md#fences), and at least 2 s of it follow the start of the truncation, however long ago the holder was killed.

**Fix.** The limit is the documented 15 s while a running call truncates a file to zero that a client had changed through a `File` that was open at its kill, unless an earlier truncation has revoked that fence. Otherwise it remains 1.4 s.

**Test.** The seed passes. With the first, wider version of the exception, it failed again with a leader that revokes after 20 s of silence.
