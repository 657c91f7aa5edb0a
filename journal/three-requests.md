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

At a low rate the mutations and entries met the limit, but the requests fell only from 10.5 to 7.5. Every lease has lapsed when it begins, and its path crosses several partitions.

## Nothing else in series

On 800 mounts a file still cost 3.7 requests in a closed loop, 4.9 at 5 files/s per mount, and 9.0 at one file in 2 s. Each extra request had one of four causes.

| Request | Cause | Change | Gain alone |
| --- | --- | --- | --- |
| Two lookups | The kernel looks up the new name of a creation and of a rename. A prediction needs some files of training, and never matches random names | The `LOOKUP` gets `ENOENT`, and the mutation decides, as on NFS | 2 per file until the predictors are trained, and always with random names |
| Two queries of attributes | After a lapse, the daemon fetched a busy directory's attributes instead of waiting for the lease of its permissions. It also refreshed them every second. Each such grant made another mount's next change wait for a recall | It waits for the lease, and refreshes after 64, 256 and then 1,024 uses | With the first: no query for four files after a lapse, in `DeferredLookupTest` |
| A renewal at the relay | A sublease lasts at most 360 ms, and the mutations went to another server | The leader of the output directory becomes the relay, and mutations carry the renewals | 1.0 to at most 0.1 renewals per file at 5 files/s, in virtual time |
| A renewal at the leader | Its lease has lapsed too | One request renews all three partitions | 2 to 1 renewals per file at one file in 2 s, in virtual time |

[An earlier entry](mount-mutations.md#no-query-under-the-kernels-locks) rejected the false `ENOENT`, because nothing marks the last component of a path. The caller's kernel stack does: `fuse_atomic_open` or `lookup_one_qstr_excl`.
Neither is on the stack of a revalidation, so no cached name is detached. An `open` without `O_EXCL` still looks its name up, because the kernel would take an existing file for a new one, and skip its checks.
A name is deferred only once, so polling a lock file costs no commits. A comparison with tmpfs found four changed error codes, so `RENAME_NOREPLACE`, sticky directories and a mount's first creation in a directory keep their lookups ([bug](bugs/deferred-lookup-changes-errors.md)). The runs below precede that, which adds a lookup per mount and directory. Landlock checks the replaced file of a rename, so a process that may use it keeps the lookup of a target in another directory.

### Results

One quiet machine of 32 cores ran 10 servers and 160 mounts, with b8d4abb8 and with these changes, three times each and alternately. The stages are short, so they include each mount's first files.

| Stage | Requests per file, before | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 5 files/s per mount, 25 files | 5.01; 4.88; 4.97 | 3.62; 3.60; 3.60 | 20; 20; 21 | 17; 20; 20 |
| One file in 2 s, 8 files | 7.92; 7.95; 7.94 | 5.80; 5.79; 5.64 | 11; 13; 12 | 11; 12; 13 |
| One directory, closed loop | 3.45; 3.44; 3.42 | 3.12; 3.12; 3.15 | 422; 422; 63 | 51; 51; 58 |

That directory took 3,997; 3,859; 4,133 files/s before, and 4,756; 4,522; 4,199 after. Loopback has no round trip to save, so the other latencies are equal. The p50 of `mkdir` in the later stages rose from 14 to 43 ms to 33 to 53 ms, probably because the relays now get those calls.

With 150 files per mount at 5 files/s, the counts were 4.48; 4.48; 4.40 before, and 3.32; 3.31; 3.34 with all later changes. Of those, 0.21 are what an idle mount sends, which leaves 3.11 to 3.13.
The p99 on loopback rose from 13; 12; 14 ms to 15; 15; 16 ms. It is high for two seconds instead of one, probably while the mounts change their relays. A kill or a drain cost at most 0.5 s, and the p99 was normal a second later.

These are single runs on 12 servers and 800 mounts. The second ran d54ddf1d, with other changes too and on other hosts, so compare only the ratios to the bare commit.

| Load | Requests per file: before; after | p50 against the bare commit | p99 |
| --- | --- | --- | --- |
| 1 worker, closed loop | 3.7; 3.14 | | |
| 4 workers | 4.3; 3.14 to 3.26 | | |
| 5 files/s per mount, 40 files | 4.9; 3.56 | 2.2x; 2.0x | 5.9x; 2.8x |
| One file in 2 s, 4 and 12 files | 9.0; 5.25 | 3.0x; 1.7x | 2.4x; 1.5x |

A mount spends about 15 requests once per job. It fetches the hot items again from its new relay, and refreshes each directory of its path. Heartbeats add 0.12 per file at 5 files/s.
Without those, `PublicationTest` counts at most 3.1 requests at that rate, and `LeaseResumptionTest` 4 at any lower one.

### The fourth request

**The target of 3.5 is missed below about 3 files/s per mount.** The first upcall of a path walk needs a lease, and the daemon must answer it before the kernel sends the creation.

| Option | Why it was not built |
| --- | --- |
| Renew with each heartbeat | It covers only a third of each second |
| The relay pushes renewals | 8 messages per file at one file in 2 s, in place of one request |
| Leases of 3 s for directories | A dead client or a failover would delay the rename of a directory by that long, instead of 400 ms |
| Answer the walk from the lapsed cache, and let the creation carry the renewals as a condition | The only way to 3. The daemon must read the caller's path, to know that the walk ends in a creation and leaves the mount nowhere. A refusal takes the kernel's one retry, and a successor must inherit the condition. It saves one round trip of about four |

## Stalls of 400 ms

The logs of slow calls showed "lease recalls" or "prepares" of 320 to 390 ms, in the workers' `mkdir` calls and in the first second of a shared directory. A client that changed its issuer ignored the recalls of the previous one,
so each partition that became hot or cold stalled its changes for a lease. The client now acknowledges them. The first fix missed two cases, which `ConcurrentCreationOfAJobsDirectoriesWaitsForNoLease` then reproduced:
a notification that was waiting for the previous acknowledgement during the change, and notifications that arrive out of order. The runs above precede that second fix.

## The start of a job

- After two idle minutes the first relay found the partition cold, and sent its clients to the leader, which then became hot again. A leader now counts for 2 s first. That saves 80 new sessions of 40 clients, in virtual time.
- All clients reached a new top directory before its leader could tell any that it is hot. The relays of the root now predict that: 40 queries of 40 clients fall to at most 24. Deeper directories get no prediction, because the clients of one output directory share a relay, and would look like thousands.
- With 800 mounts and one worker each, the p99 of `mkdir` fell from 500 to 710 ms to 160 to 440 ms in four stages. It was 570 and 620 ms in two others, and stays at 900 ms with four workers.

In an open loop, the first second has 95 to 98% of the load. In a closed loop with four workers it still has only 53 to 66%. One file per worker is in progress at its end, which explains 11 points, and with 16 workers on 4,000 mounts about 70.
The client hosts are over 90% busy in that second, and each mount opens three connections in the first two. No run on many machines has had the two idle minutes.

## The paused server was not the cause

At full size, the p99 rose to 2.6 s while one server was paused. The guess was that some mounts kept waiting for it. The workers' finish times disproved that: the 100 late workers were exactly two projects, whose partitions another server led.
That server alone retransmitted 60 to 220 TCP segments a second for 5 s, and its commits took 130 to 245 ms. Its utilization was normal, so it kept both partitions. Why its link was bad in those seconds is unknown.

`PublicationFaultTest` kills, pauses and drains the leader of the root, of the top directory and of an output directory. No file takes 1 s, and from 2 s after the fault none takes 50 ms, also when the server returns.
With real mounts on the quiet machine, a pause cost at most 0.55 s, and the p99 of the next second was normal.
