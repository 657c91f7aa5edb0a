# Polling in the mount daemon

Figures are three runs of 2 s of `scripts/bench_mounts.sh` on an idle 32-core virtual machine with Linux 7.3. CPU is that of all daemons, in µs per operation.

## Problem

The daemon polled for 100 µs after each reply, for 1.5 ms while an upcall waited for a server, and for 200 µs in each reply thread. With 40 mounts at 75
operations/s each it used 1.62 to 1.65 ms per operation, and the servers 0.45 ms. Those processors belong to the host's jobs.

## What each kind of polling gained at c523b20

| Variant | `publish`, 1 client: files/s; CPU | 64 clients | `mix`, 64 clients: operations/s; CPU |
| --- | --- | --- | --- |
| All | 166–198; 1,160–1,360 | 1,190–1,290; 1,180–1,260 | 12,100–12,300; 820–880 |
| None for servers | 167–185; 590–670 | 1,200–1,270; 1,140–1,190 | |
| Nor after replies | 176–204; 430–530 | 1,080–1,130; 1,090–1,130 | 10,100–10,500; 980–1,020 |
| All, without reply threads | 188–212; 1,080–1,220 | 1,340–1,360; 640–650 | 6,400–7,500; 540–640 |

Polling for servers gained nothing. Polling after a reply helped only a busy mount. The reply threads helped only a saturated one, and otherwise doubled the CPU.

## Rule

`LoadMeter` adds the event loop's busy time and the reply threads' writes over 20 ms.

| Load, as a share of one processor | The daemon |
| --- | --- |
| Under 30% | Never polls |
| From 30% | Polls for 80 µs after a reply, if most such polls find an upcall and the host has an idle processor |
| From 85% | Also uses the reply threads, which poll for 30 µs |

A fixed cap of 5% of a processor was not built: 40 mounts at 75 operations/s would be allowed 0.67 ms of polling per operation, and a busy mount almost none.

| Variant at 63ac1af | `publish`, 1 client | 64 clients | `mix`, 64 clients |
| --- | --- | --- | --- |
| The rule, with reply threads that poll for 200 µs | 185–212; 430–500 | 1,510–1,590; 680–700 | 9,400–11,100; 880–1,050 |
| For 30 µs (chosen) | | 1,470–1,520; 700–720 | 9,800–10,500; 900–980 |
| No polling after replies | 203–208; 440–470 | 1,310–1,490; 600–650 | 9,600–11,000; 880–1,030 |
| Polling after replies at any load | 196–217; 470–500 | | |
| Reply threads at any load | | 1,300–1,470; 950–1,010 | |

## The servers' polling, and the reply threads, at 47e9321

| Variant | `publish`, 1 client: files/s; server CPU | 64 clients | 64 clients with every processor busy | `mix`: operations/s; server CPU |
| --- | --- | --- | --- | --- |
| Servers poll for 10 ms (kept) | 174–204; 7,700–8,600 | 1,420–1,530; 1,950–2,070 | 261–289; 1,090–1,210 | 13,700–14,200; 251–268 |
| They never poll | 138–148; 1,240–1,350 | 1,170–1,200; 755–770 | 266–288; 1,140–1,160 | 12,900–13,700; 178–210 |
| For 2 ms | 139–160; 3,500–3,700 | 1,460–1,560; 1,220–1,280 | | |
| Without their log threads | 181–195; 5,200–5,500 | 1,460–1,480; 1,940–1,990 | | |

On a busy host that polling stops, and so neither costs nor gains. On an idle one it gains a quarter, takes about 6.5 processors for one publisher, and no longer slows `mix`.

Without reply threads, `mix` falls to 8,400–8,900 operations/s, and the daemons' CPU from 592–617 to 458–488. So they stay. They gain nothing for `publish`.

At 59f1b09, a daemon also polls from 6,250 upcalls/s on. `publish` with one client then gives 188–207 files/s instead of 176–183, and a warm `ls -lRA` of 600 files takes 0.11–0.14 s instead of 0.12–0.15.

## What remains

At f5c4af6, `mix` with 64 clients was [12% slower](../docs/performance.md#mounts-beside-other-file-systems) than at 42d504e. The servers' polling explains about 7%. The
rest was not divided between this rule and the saving of state for takeover. Occasional calls on an idle host are slower too: their p99 rose from 7.6 to 10.8 ms.

At 63ac1af the 40 mounts took 1.08 to 1.32 ms per operation, without any polling. The target of 0.7 ms is missed. An operation had 24 upcalls, and the daemon slept
before each. In a profile on a loaded machine, its own wake-up had 23% of the samples, and waking others 20%. A scan of all working directories, once a second,
made 10 `statx` calls per operation. Only fewer upcalls reduce the first two.

| Idea | Result |
| --- | --- |
| No inspection of a reader's buffer through `/proc` | `publish` with one client gains about 7% (198–227 files/s). Rejected: the buffer may be a mapping of [another mount](limit-pinned-pages.md), of whose pages this daemon knows nothing |
| Huge pages for the code and the heap of daemons and servers | 77–78 against 75–82 files/s on a loaded machine |
| Several threads that read and answer upcalls | Not built. Takeover saves each upcall on the event loop. The first table has the gain of the reply threads |
| FUSE over io_uring | Not built. The test kernel has `enable_uring=N`, and Debian 12's lacks it |

## One caller that the cache answers

At 5330b27d, 30% fewer upcalls made `ls -lR` no faster on the idle machine. An upcall took about 60 µs there, and 18 µs on a loaded one, whose processors never halt. The daemon's
own work is under 30% of that, so the rule above would never poll. A mean of one upcall per 160 µs over 20 ms now counts as sustained too, which is four times the rate of 75 `mix` operations/s.

## Scans of /proc

To follow remote moves of working directories, each daemon read `/proc/PID/cwd` of every process once a second. With 700 processes on a loaded host that took about 19 ms per second, and
over 40% of the daemons' samples in `mix` on 40 mounts. A scan now reads only the recent callers, the new process ids and its earlier results. It reads everything if one of the first or last
has exited, and every 20th time. A thread other than the main one is therefore polled only from its last upcall until the next full scan.
