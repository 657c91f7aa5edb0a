# The main job after the redesign

## Questions

One machine has no round trips and no 800 mounts, so it cannot answer these.

1. At a fifth of the full size, how far do the relay cache, the heartbeats, the three requests per file and the directory cache move the ratios to the bare commit?
2. At full size, is the collapse gone, and can 4,000 mounts hold their files open?
3. A daemon costs 1.0 ms per file on one machine, and 2.6 ms on these hosts. Where do the daemons and the servers spend their CPU time there? Three servers and five client hosts have the same load per host.
4. Do fewer loops per server, or no batching delays, lower the cost of a file? Six servers show that.
5. At a fifth of the size, what do the cheaper opens, mutations without lookups and the cache of names gain, and how long does a snapshot hold a partition?
6. At full size, which rows of the targets hold now? Drains, a start after two idle minutes, 12 million open files, snapshots and `mix` have never run at that size.

All machines were virtual, with 4 cores. **Each cell is one run.** No call failed, and every published file was verified. `results/` has the summaries.

## A fifth of the size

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

## Full size

60 servers and 4,000 mounts ran c1bfb6bc with default options. [docs/performance.md](../docs/performance.md#4000-mounts) has the rates.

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
| A paused server delays some workers for as long as it is paused | No publication took over 0.97 s, but the p99 from the schedule rose to 2.6 s. Some mounts probably waited for that server at each file. Not traced |
| The p99 is 3 times that of the bare commit, also without a fault | 150 to 180 ms against 53. The p50 is 2.1 times |
| Opening 2 million files takes 44 s | Each open costs 4.7 requests, of which 0.29 end as unavailable and 0.10 at a former leader. A server then has up to 8,712 connections |
| A kill beside those open files stalls a call for 3.6 s | Without them the longest took 0.97 s. `report_open` runs at 13,000 requests a second during that stage |
| One directory takes 2,000 files/s, and 4,000 with 800 mounts | Each file costs 12 requests there, and fence releases travel alone |

Not run: a drain, a cold start, 50,000 open files on a mount, `mix`, larger files, snapshots, and more than 4,000 mounts.

## One machine

`scripts/bench_mounts.sh` ran with default options on a quiet machine of 32 cores, three times per commit, alternately. With three local servers, the redesign gains little.

| Case | 7d169ffa | c1e1ea4e |
| --- | --- | --- |
| `publish:1`, files/s | 170; 205; 196 | 217; 207; 196 |
| `publish:64`, files/s | 1,436; 1,522; 1,455 | 1,549; 1,504; 1,486 |
| `mix:64`, operations/s | 9,305; 10,977; 10,266 | 10,275; 10,552; 10,127 |
| `sparse`, µs per operation: the daemons | 1,395; 1,425; 1,404 | 1,237; 1,230; 1,298 |
| The same: the servers | 522; 506; 500 | **629; 614; 582** |

The servers cost a fifth more under the sparse load. The cause is not traced.
