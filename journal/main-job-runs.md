# The main job after the redesign

## Questions

One machine has no round trips and no 800 mounts, so it cannot answer these.

1. At a fifth of the full size, how far do the relay cache, the heartbeats, the three requests per file and the directory cache move the ratios to the bare commit?
2. At full size, is the collapse gone, and can 4,000 mounts hold their files open?
3. A daemon costs 1.0 ms per file on one machine, and 2.6 ms on these hosts. Where do the daemons and the servers spend their CPU time there? Three servers and five client hosts have the same load per host.
4. Do fewer loops per server, or no batching delays, lower the cost of a file? Six servers show that.
5. At a fifth of the size, what do the cheaper opens, mutations without lookups and the cache of names gain, and how long does a snapshot hold a partition?
6. At full size, which rows of the targets hold now? Drains, a start after two idle minutes, 12 million open files, snapshots and `mix` have never run at that size.
7. Does the budget for polls end the collapse under open files? It needs about a million pairs of a mount and a partition, so the full size.

All machines were virtual, with 4 cores. **Each cell is one run.** No publication failed, and every published file was verified. `results/` has the summaries.

## A fifth of the size, after the first redesign

12 servers and 800 mounts, 8 s per stage. The new code is bf42a0a5. The machines' hosts took 0.4 to 1.5 of each one's cores, and that changed between stages, so differences under 25% mean little. The variants did not alternate.

| Load | Bare commit | 7d169ffa | New | New, with `--cache-directories` |
| --- | --- | --- | --- | --- |
| 1 worker per mount: files/s; time against the bare commit | 21,400 | 7,640; 2.8x | 9,680; 2.2x | 7,470; 2.9x |
| 4 workers | 58,300 | 12,100; 4.8x | 14,100; 4.1x | 13,900; 4.2x |
| 4,000 files/s: p50; p99, ms | 29; 101 | 97; 4,990 | 63; 597 | 60; 548 |
| 400 files/s | 26; 97 | 89; 422 | 78; 230 | 58; 194 |
| Requests per file: 1 worker; 4 workers; 4,000/s; 400/s | 3 | 7.6; 7.3; 8.8; 21.8 | 3.7; 4.3; 4.9; 9.0 | 3.9; 4.3; 4.9; 9.1 |
| CPU per file with 4 workers, ms: daemon and worker; servers | 0.10; 0.09 | 3.9; 1.2 | 3.4; 1.1 | 3.1; 1.1 |

- Almost half of the requests are gone, but **the CPU time per file has hardly moved.** A lookup was cheap. The servers' loops spend 0.93 ms per file, on 3 entries at 3 replicas and 2.4 peer batches.
- The directory cache saves a tenth of the client's CPU at this depth of 4. One machine showed a daemon at 1.0 ms per file, and these hosts 2.6 ms. That gap needs a profile on such a host.
- Under load, the rename comes over 100 ms after the `close`, so 0.2 to 0.5 fence releases per file travel alone again.
- At 400 files/s, a file still costs 2 lookups, 2 queries of attributes and 1.5 renewals.

## Full size, after the first redesign

60 servers and 4,000 mounts ran c1bfb6bc with default options.

**The collapse is gone.** With four workers and a repeated `mkdir`, 7d169ffa fell to 3,000 files/s in an earlier run. The new code holds 93,000 from its third second on, and 85,200 over all eight. That is 0.32 of the bare commit's rate.

### Where the time goes

One worker per mount publishes 100 files. **The limit** is the bare commit on the same machines, with the same workers. Shares are of all cores until 90% of the workers had finished. *Compute* includes the tunnel, *send* is soft interrupts, and *wait* is idle or stolen time.
[job-profile.md](job-profile.md) has the same job before the redesign, on other machines and with workers in Python: half of the workers were done at 8.4 s, 90% at 12.6 s and the last at 22.4 s.

| Phase | Hosts done: half; 90%; last, s | Workers done: half; 90%, s | p50; p99, ms | Clients, %: compute; send; disk; wait | Servers, %: the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Directories | 1.9; 2.0; 2.1 | 1.5; 1.6 | `mkdir` 220; 1,300 | 18; 2; 0; 81 | 18; 3; 1; 80 | Waiting for others: all pass through one new directory |
| Publish | 7.7; 8.7; 18.4 | 5.3; 7.5 | A file 51; 194. Create 16; 78. `fsync` 14; 46. Rename 18; 81 | 46; 2; 0; 52 | 41; 5; 5; 48 | Slower machines: the last two hosts lost 2.4 and 2.8 of their 4 cores |
| The limit for that | 3.9; 4.0; 5.4 | 2.8; 3.4 | A file 28; 58 | 15; 3; 0; 82 | 29; 5; 7; 58 | Slower machines: the last three hosts lost 1.9 cores each |
| Verify | 2.4; 3.1; 6.8 | 1.7; 2.3 | A file 15; 78 | 60; 2; 0; 38 | 24; 3; 0; 73 | Slower machines: the last host lost 2.0 cores |

The publication takes 2.2 times the limit up to 90% of the workers, and 3.4 times up to the last. A worker waits 9 ms per mutation inside the server, which is 27 of a file's 51 ms.

### What gives way next

| Observation | Evidence |
| --- | --- |
| Client hosts limit the peak | With four workers they are 10% idle, at 3.0 ms per file. Servers are 24% idle, at 1.05 ms |
| Every stage starts slowly | The first second has 52% of the later rate with 4 workers, and 13% with 16. Without its first four seconds, the stage with 16 workers has 85,000 files/s |
| A paused server delays some workers for as long as it is paused | No publication took over 0.97 s, but the p99 from the schedule rose to 2.6 s. That guess was wrong: [the trace](three-requests.md) shows another server with a lossy link |
| The p99 is 3 times that of the bare commit, also without a fault | 150 to 180 ms against 53. The p50 is 2.1 times |
| Opening 2 million files takes 44 s | Each open costs 4.7 requests, of which 0.29 end as unavailable and 0.10 at a former leader. A server then has up to 8,712 connections |
| A kill beside those open files stalls a call for 3.6 s | Without them the longest took 0.97 s. `report_open` runs at 13,000 requests a second during that stage |
| One directory takes 2,000 files/s, and 4,000 with 800 mounts | Each file costs 12 requests there, and fence releases travel alone |

Not run: a drain, a cold start, 50,000 open files on a mount, `mix`, larger files, snapshots, and more than 4,000 mounts.

## Profiles on eight and sixteen hosts

Commit 9f3d77df ran with the same load per host. `perf` sampled one server and one client host.

- Half of a daemon's time is in the kernel, mostly in wake-ups. The other half has a flat profile. It switches threads 28 times per file at the peak.
- The servers' log and loops fault in new pages all the time, which these hosts make expensive.
- The number of loops and the batching delays matter little. With 4, 2 and 1 loops, six servers took 11,200, 12,700 and 10,400 files/s, and 13,500 without delays. At a fifth of the size, 4 loops then took 27,200, 2 loops 24,700, and no commit interval 26,300. The defaults stay.
- On three servers, files of 64 KiB reach 1,600 a second, and files of 1 MiB 170, of which half of the time is the wait for admission. Files of 4 KiB reach 6,200.

## A fifth of the size, without lookups

Commit d54ddf1d has mutations without lookups, opens with one request, and fewer copies in the server. These hosts were faster than those of the first run, so compare the ratios.

| Load | Bare commit | d54ddf1d | Ratio | Ratio at bf42a0a5 | Requests per file |
| --- | --- | --- | --- | --- | --- |
| 1 worker, files/s | 38,400 | 16,800 | 2.3 | 2.2 | 3.14 |
| 4 workers: defaults; `--cache-directories` | 80,600 | 23,300; 27,200 | 3.5; 3.0 | 4.1; 4.2 | 3.19; 3.14 |
| 4,000 files/s: p50; p99, ms | 13.8; 26 | 28; 75 | 2.0; 2.8 | 2.2; 5.9 | 3.56 |
| 400 files/s | 13.8; 36 | 23; 53 | 1.7; 1.5 | 3.0; 2.4 | 5.25 |

The rows without a named option had `--cache-directory-names`. One directory took 4,570 files/s. Only 1.5 of 2.4 million opens finished in 90 s, because relays forwarded lookups that they could not answer.

## Full size, without lookups

Commit b50b8d60 ran on 60 servers and 4,000 mounts. [docs/performance.md](../docs/performance.md#4000-mounts) has the rates.

| Target | Required | Measured |
| --- | --- | --- |
| 4 workers, against the bare commit's rate | 0.33 | 0.36 with defaults, 0.38 with `--cache-directory-names`, 0.40 with `--cache-directories` |
| 16 workers, against 4 | 90% | **82%.** The first second has a third of the later rate |
| Kill, pause and drain at 20,000 files/s: the longest publication | 1.5 s | 0.84 s. From its scheduled start, one took 1.55 s |
| The p99 of each second, from 2 s after the fault | 110 ms | At most 89 ms. Over a whole stage, with its first seconds, it is **2.0 to 2.6** times the bare commit's |
| The p50 there, against the bare commit | 2x | 1.7 to 1.8x |
| At 2,000 files/s: p50; p99 | 2x; 2x | 1.8x; **2.5x** |
| Requests per file without heartbeats: peak; 20,000/s; 2,000/s | 3.5 | 3.1; 3.3; **5.1** |
| CPU per file with defaults, ms: daemon and worker; servers | 1.7; 0.6 | **2.37; 0.72.** With `--cache-directories`, 2.01; 0.69 |
| One directory, files/s | 1,500 | 3,250 |
| 20 snapshots: the longest hold; until ready | 150 ms; 5 s | 60 ms; 0.48 s. One attempt was repeated |
| `mix` through a kill | 300,000/s within the p99 bound | **270,000/s, p99 6.3 s.** The median host's p99 is 1.0 s. Two hosts missed the start |
| The same 1,000 files on all mounts; 500 and 50,000 open files | | **A collapse** |

### Where the time goes

The job and the columns are those of the earlier table. The mounts had `--cache-directory-names`.

| Phase | Hosts done: half; 90%; last, s | Workers done: half; 90%, s | p50; p99, ms | Clients, %: compute; send; disk; wait | Servers, %: the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Directories | 1.0; 1.0; 1.1 | 0.7; 0.9 | `mkdir` 106; 710 | 20; 2; 0; 78 | 19; 3; 0; 78 | Waiting for others: all pass through one new directory |
| Publish | 7.6; 8.1; 11.6 | 4.8; 7.0 | A file 46; 163. Create 15; 63. `fsync` 13; 43. Rename 16; 68 | 43; 2; 0; 55 | 44; 5; 5; 46 | Slower machines: three of the last four hosts lost 1.6 to 1.9 of their 4 cores |
| The limit for that | 6.8; 7.3; 8.8 | 2.2; 3.2 | A file 22; 68 | 16; 3; 0; 81 | 32; 5; 7; 56 | Slower machines: one server lost 2.3 cores, and the last two hosts 1.8 and 2.0 |
| Verify | 2.3; 3.0; 6.9 | 1.5; 2.3 | A file 13; 85 | 52; 2; 0; 46 | 21; 3; 0; 76 | Slower machines: the last three hosts lost 1.7 to 2.3 cores |

The publication takes 2.2 times the limit up to 90% of the workers, and 1.3 times up to the last. The tail is 40% of the phase. A worker waits 8.3 ms per mutation inside the server, which is 25 of a file's 46 ms.

### The collapse under open files

All mounts opened the same 1,000 files, of 320 projects. No mount finished in 45 s. The following stage, with 12 million opens, began in that state, and 293,000 finished in 180 s.

The servers took up to 250,000 `watch_sizes` requests a second, and refused 120,000 requests a second as unavailable. Slow loops gave up 8 leaderships a second, and 11 times a server was declared lost.
The average server was 40% idle, and a lookup took up to 41 s. Each of 1.3 million pairs of a mount and a partition has polls of its own, so a leader's work still grows with the mounts. [open-requests.md](open-requests.md) continues.

Commit 60f15a78 gives the polls a budget and moves fewer leaderships. It ran with default options on other machines, whose hosts took twice as much of the servers' time. The order of the stages differed too, so this is no controlled comparison.

| Target | Required | Measured |
| --- | --- | --- |
| Opening 500 files per mount; the same 1,000 | | 46 s; 80 s. The overload ended with the opens, and the job then ran at its usual latency |
| The job's rate beside 500 open files per mount | 90% | 95% |
| Requests of an idle mount, per second | 2 | 1.3 |
| A kill beside them: the longest publication | 1 s | 0.90 s. The p99 is 274 ms, against 170 without files or a fault |
| Connections per server | 8,000 | 7,512 |
| Requests per open of the same files | 2 per server and file at the leaders | **4.9 per mount and file,** of which 1.9 are polls of watches |

Opens are no faster than at c1bfb6bc, and 0.6 requests per open still fail. The 200 mounts with 50,000 files each were left out of this run.

Not run: those large mounts after the fix, the start after two idle minutes, a large tree, and more than 4,000 mounts.

## One machine, after the first redesign

`scripts/bench_mounts.sh` ran with default options on a quiet machine of 32 cores, three times per commit, alternately. With three local servers, the redesign gains little.

| Case | 7d169ffa | c1e1ea4e |
| --- | --- | --- |
| `publish:1`, files/s | 170; 205; 196 | 217; 207; 196 |
| `publish:64`, files/s | 1,436; 1,522; 1,455 | 1,549; 1,504; 1,486 |
| `mix:64`, operations/s | 9,305; 10,977; 10,266 | 10,275; 10,552; 10,127 |
| `sparse`, µs per operation: the daemons | 1,395; 1,425; 1,404 | 1,237; 1,230; 1,298 |
| The same: the servers | 522; 506; 500 | **629; 614; 582** |

The servers cost a fifth more under the sparse load. The cause is not traced.
