# Idle mounts loaded the servers with polls

Found by an independent tester (a model): an idle mount with 50,000 open files caused 0.35 MB/s of traffic, against 0.03 MB/s before the polls.

| Poll | Handles per second before | Now | Cost |
| --- | --- | --- | --- |
| Sizes of files unchanged for a minute | 5,000 | At most 500 on average | Above 5,000 open files, the interval grows from 10 s, to 100 s at 50,000 |
| [Owners](unbounded-kernel-state.md) | 640 | At most 10, or 0.2 on an idle mount | 0.4 s for every 4 open objects, or 20 s on an idle mount |

A mount is idle after 30 s without an upcall. It then also resolves its working directories only once in 20 s.

`InodePollingTest` covers the idle interval. `SizePollerTest` covers the limit on sizes, with 10,000 files in virtual time.
