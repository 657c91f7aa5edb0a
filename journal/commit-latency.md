# Where a commit's time goes on virtual machines

## Question

At 2,000 files/s on 12 servers, a quarter of their peak, a mutation of 7d169ffa spent 11 ms inside its server. One machine does not show that.
Is it the wake-ups of halted processors, the batching delays, or the disk? Three servers and five client hosts have the same load per server, so they suffice.

## The trace

7d169ffa ran with 200 mounts on virtual machines of 4 cores, whose round trip is 2 ms. Each cell is one run of 10 s of `tools/main_job`. Every file was verified.

| Files/s | p50; p99, ms | Bare commit | Create; `fsync`; rename, p50 in ms | A create inside the server, ms | Requests per file | Servers' CPU per file, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 34; 93 | | 15.0; 5.3; 12.1 | 3.2 | 21.8, of which 12 renewals | 18.9 |
| 500 | 37; 66 | 14.4; 29 | 15.0; 7.5; 13.8 | 5.0 | 11.4 | 4.2 |
| 1,000 | 39; 156 | 13.8; 23 | 13.2; 8.6; 16.4 | 7.0 | 8.9 | 1.9 |
| 500, beside an endless loop of idle priority on each core | 51; 97 | 18.7; 39 | 18.7; 9.7; 15.7 | 7.5 | 11.0 | 2.7 |

- **Halted processors are not the cause.** That guess was wrong. Processors that never halt made both systems slower. In 0.7 s of scheduler events, a woken server thread ran after 45 µs at the median, in both systems.
- **Most of the gap is round trips in a row on the client.** An `fsync` is one request, and takes 7.5 ms against 4.8 ms for a bare commit. The create and the rename are also one commit each, but take twice as long. They first wait for lease renewals, lookups and the fence release.
  Three calls like the `fsync` would take 1.6 times as long as the bare commits.
- **The time inside the server grows with the load, and that of the bare commit does not.** The commit interval starts between 500 and 1,000 files/s. The log also issues 3.4 writes per sync instead of one, and a sync took 0.60 to 0.87 ms against 0.51 ms.
- **The servers poll although many clients use them.** At 500 files/s, a server's loops and its log thread called `sched_yield` 170,000 times a second. `CommitPolicy` counts the clients of the last 100 ms, and an open loop has fewer than 16 in that time.
- **A daemon switches threads 131 times per file,** and calls `statx` 120 times and `read` 115 times. About half of its wake-ups come from its own other threads.
