# Where the main job's time goes

Commit 3b6a7f38 ran on 60 servers and 100 client hosts with 40 mounts each. Every machine was virtual and had 4 cores. Their network is tunnelled and uses those cores,
and their processors differ in speed by a factor of 4 in a test loop. The cluster had 5 failure domains, 3 replicas, TLS and syncs.

In the job, one worker per mount publishes 100 files of 4 KiB: create, write, `fsync`, close and rename. 50 workers share an output directory. A worker on another host then reads each file and compares it.
**The numbers of servers and mounts are full size. The tree is not:** it started empty and reached 2 million files, not 2 billion.

```sh
scripts/job_profile/sample_host.py --disk DISK --interface INTERFACE --process tetherfs > samples.jsonl &   # On every machine
scripts/job_profile/run_host.py NAME /mnt/* --host-index I --host-count 100 > phases.jsonl                  # On every client host
scripts/job_profile/summarize.py DIRECTORY
```

## The limit

On the median machine, a TCP round trip took 2.03 ms and an `fdatasync` 0.39 ms. Echoing a message cost a server 117 µs of processor time, tunnel included.

A commit needs two round trips and a sync, 4.45 ms. A file needs three commits in a row, so a worker's 100 files take **1.34 s**. Receiving and answering those 1.2 million commits on 240 cores takes
less, 0.58 s. Reading takes one round trip per file, 0.20 s, and making three levels of directories 0.01 s. **The job's limit is 1.55 s. It took 33.1, 31.9 and 70.5 s in three runs**, without the waits between the phases.

## The table

Shares are of all cores of the client hosts or the servers, until 90% of the workers had finished. *Send* is the tunnel and soft interrupts, and *disk* is I/O wait. *Wait* is idle time, and 3 to 5% that the virtual machines' hosts took.

| Run and phase | Limit, s | Hosts done: half; 90%; last, s | Workers done: half; 90%, s | Calls: p50; p99, ms | Clients, %: compute; send; disk; wait | Servers, %: the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mounting, once | Not counted | 1.4; 1.8; 2.4 | | | Not measured | Not measured | Not traced |
| 1, directories | 0.01 | 2.0; 2.0; 2.2 | 1.5; 1.8 | `mkdir` 340; 1,920 | 24; 7; 0; 70 | 20; 11; 1; 69 | Waiting for others: all pass through one new directory |
| 1, publish | 1.34 | 15.4; 17.3; 22.4 | 8.4; 12.6 | Create 25; 110. `fsync` 18; 60. Rename 33; 120 | 48; 9; 0; 42 | 33; 13; 4; 50 | Slower machines. Five client hosts had 192 of the last 400 workers, and their hosts took 0.4 to 1.5 cores. The slowest project's server lost 1.8 cores |
| 1, verify | 0.20 | 3.3; 4.2; 8.6 | 2.4; 3.7 | Open and read 20; 143 | 65; 7; 0; 29 | 15; 10; 0; 74 | A slower machine: the last client host lost 2.4 cores |
| 2, publish | 1.34 | 20.9; 22.0; 23.4 | 9.1; 13.1 | Create 28; 170. `fsync` 20; 72. Rename 36; 131 | 49; 9; 0; 41 | 32; 13; 3; 52 | More work, and a slower machine. 200 of the last 400 workers used one server that had four projects, and 100 one that lost 1.3 cores |
| 2, verify | 0.20 | 3.4; 4.1; 6.0 | 2.6; 3.6 | Open and read 18; 143 | 61; 7; 0; 33 | 16; 10; 0; 75 | Slower machines: ten client hosts had 318 of the last 400 workers |
| 3, publish | 1.34 | 50.3; 52.0; 59.3 | 43.8; 47.8 | Create 20; 3,230. `fsync` 13; 55. Rename 30; 5,930 | 25; 8; 0; 67 | 26; 13; 3; 59 | Waiting, with no fault: [one partition was congested](#the-collapse) for 40 s |
| 3, verify | 0.20 | 4.3; 5.1; 6.9 | 3.5; 4.5 | Open and read 20; 624 | 53; 7; 0; 41 | 16; 10; 0; 74 | Not traced |

In runs 1 and 2, a worker spent 32 to 33% of its time in the create, 22% in `fsync`, 41 to 42% in the rename, and 2% in `write` and `close`. Of a file's mean of 89 and 98 ms,
49 to 52 ms were four requests inside a server, at 12 to 14 ms each: a create, two writes and a rename. The servers' disks were busy 27 to 30% of the time. The rest is round trips, about 2.8 lookups, and
the client hosts' processors, which spent 7.5 ms per file, the workers' Python included. The 80 projects landed on 52 and 45 of the 60 servers, with up to five on one. The median project took 6.4 to 7.2 s alone on its server, and 9.7 to 10.6 s as one of three.

## Pushed further

One run each, on the same cluster. The servers' limit of 20,000 descriptors was too low for these runs: ten servers refused connections at times, from the first row on. The three runs above had no refusal.

| Change | Limit, s | Publish, hosts done: half; 90%; last, s | Rename: p50; p99; longest, ms | Clients; servers idle, % | Result |
| --- | --- | --- | --- | --- | --- |
| 4 workers per mount, the same 400,000 files | 0.58 | 121; 121; 123 | 30; 43,500; 103,000 | 72; 64 | The collapse. The run's timeout cut off its verification |
| 16,000 files of 1 MiB | Not counted | 19.1; 19.5; 19.9 | 1,620; 10,900; 16,800 | 71; 52 | Renames had 71% of the workers' time, and `fsync` 14% |
| The busiest server of run 1 is killed 4 s into the phase | 1.34 | 47.3; 49.4; 57.1 | 33; 5,440; 15,400 | 60; 54 | The collapse had begun before the kill, so its cost is unknown |
| All workers share one output directory, 5 files each | 1.8 | 131; the timeout came at about 132, with 67 hosts done | 14,100; 33,600; 43,500 | 80; 80 | At most 150 files/s. Not verified |

No call of a finished phase failed, and all 1.6 million files that were read had the right content. `fsck` then found the tree consistent.

## The collapse

In run 3, all but 13 of the servers' 2,165 slow-call lines name one partition, and nearly all of its slow calls are `get_attributes`, `lookup` and `get_parent`. It probably held the job's top directory, which every path crosses.
Its leader's machine mostly had under one idle core, and sent 17,000 to 39,000 packets a second. Those queries took 100 to 440 ms on average. Renames fell from about 30,000 a second to 1,000 to 5,000.
The leadership moved between three servers, each of which then reported a slow event loop.

The likely cause is not confirmed. A lease lasts 400 ms. Once 4,000 mounts queue at one leader for about that long, each lease arrives lapsed, and the next path walk queues again. Each change of leader also discards every grant.
The [root's partition](cold-start.md) is always reached through relays, and others only once they are known to be hot.

The simulator did not reproduce it. 500 library clients on 10 servers, with 0.8 to 1.2 ms per frame at the ancestor's replicas and a sixth of that elsewhere, lost under 20% for a few seconds after a `mkdir` in the ancestor or a drain of its leader.
With that cost at every server they did collapse, but there the whole cluster is saturated, and the real one was half idle. Extending lapsed leases through relays made calls time out in that variant, so it was not kept.
The mount's own checks of a path, which the model lacks, may be part of the cause.

## After the size watches of readers

Commit 3179a259 ran the same job three times on other machines of the same kind. No call failed, every file was right, no connection was refused, and `fsck` found the tree consistent.

| Run | Directories, s | Publish, hosts done: half; 90%; last, s | Rename: p50; p99; longest, ms | Verify: half; 90%; last, s | Open and read: p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.2 | 18.3; 19.8; 26.8 | 36; 143; 572 | 4.0; 4.8; 8.2 | 20; 131 |
| 2 | 4.1 | 43.3; 44.6; 48.6 | 33; 5,930; 16,800 | 4.3; 5.9; 7.1 | 16; 809 |
| 3 | 2.1 | 21.9; 22.6; 24.2 | 33; 809; 4,570 | 7.8; 8.7; 10.8 | 12; 2,100 |

The medians of the calls are as before. Run 2 had the signs of the collapse, and run 3 of a short one: three partitions had over 99% of the slow-call lines. With different machines, these runs do not separate the two commits.

## What stands in the way

1. **Coordination:** the collapse. To try: let a miss wait for its lapsed lease instead of asking the leader, and do not move a leadership for a slowness that follows it.
2. **The tail** is 44% of the publish phase. A project stays on one server, and nothing moves it off a slow or crowded one within seconds.
3. **Work per file:** four requests that each wait for a commit, where three suffice, at three times a commit's limit. The client hosts' 7.5 ms per file alone allow no less than 7.5 s.

None of these was changed.
