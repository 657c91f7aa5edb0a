# The daemon's CPU time on a crowded host

## The problem

Client hosts limit the main job's peak. With 40 mounts on 4 virtual cores, a publication cost 1.8 to 2.6 ms in the daemon and 0.4 to 0.5 ms in its caller. The target for both is 1.7 ms.

## What a call costs

Counts per file or operation at 9f3d77df, from `perf record -e raw_syscalls:sys_enter -e fuse:fuse_request_sent` on 8 daemons. Each cell gives the default options, and then `--cache-directories`.
The virtual processors have no counter of instructions. The row of `mix` is from a later commit, and counts the writes to the device.

| Load per mount | Upcalls | System calls | Reads of `/proc` that stay open | Timers set | Switches of the event loop | Of other threads |
| --- | --- | --- | --- | --- | --- | --- |
| 1 file/s | 37; 25 | 203; 182 | 4.8; 7.8 | 9.3; 10.3 | 57; 49 | 6.3; 10.1 |
| 5 files/s | 33; 18 | 115; 87 | 6.2; 8.3 | 3.3; 3.4 | 43; 31 | 0.3; 1.8 |
| 50 files/s | 31; 16 | 101; 68 | 6.4; 8.5 | 0.7; 0.7 | 38; 23 | 0.0; 0.2 |
| Closed loop, 4 workers | 33; 18 | 101; 64 | 5.4; 8.1 | 0.3; 0.3 | 25; 15 | 0.1; 0.3 |
| `mix`, 75 operations/s | 25; 10.5 | | | | 28; 12 | 0.3; 1.0 |

So the 131 switches and 120 `statx` calls of [7d169ffa](commit-latency.md) were already gone. From 5 files/s on, one thread does everything, with about one wake-up per upcall and per response. The guess that hand-offs between threads remained was wrong.

The profile is flat: 1,184 functions had samples, and only `operator new` exceeded 1%. User space takes 58%, and the same code is much slower on a crowded host:

| User time per file, µs, with `--cache-directories` | 1 mount on 1 core | 40 mounts on 4 cores |
| --- | --- | --- |
| 8 to 10 `GETATTR`, with their reads of `/proc` | 86 | 279 |
| 3 `LOOKUP` | 33 | 91 |
| All | 406 | 1,107 |

In the second column, each of the three mutations takes about 75 µs until its request is sent, and 90 µs from its response to its reply. `__errno_location` alone takes 0.4 µs per wake-up.
A random access to 4 MB costs 160 ns on these machines. So the time goes to cache misses on first uses, and at low rates a further upcall of the same call is cheap: in `mix`, 25 upcalls cost 741 µs and 7 cost 605.

## Options

Variants ran at the same time on alternating mounts, so that the host's noise affects all alike. That host had a load of 100 to 400 on 32 cores. Each figure is the change in the daemon's CPU time.

| Option | Result | Decision |
| --- | --- | --- |
| [Cached names of directories](directory-cache.md#names-alone) | −8 to −17% at the peak, −2 to −9% at 5 files/s, −12% in `mix` | `--cache-directory-names` |
| The code in huge pages of the page cache | −6 to −10% at the peak in four runs, and −21% and +12% in two; −4 to +5% at 5 files/s | Always on. It needs a kernel and a file system with such pages: the quiet machine below got none |
| The heap in huge pages too | 0 to −3%, for 4 MB per daemon | Not used |
| `make build-optimized` | −11 to −13% at the peak, −6% at 5 files/s, on the quiet machine | It stays a separate build |
| Equal addresses in all daemons, so that they share branch predictions | 0 to −9% | Not used. It gives up address randomization, and helps only hosts with many mounts |
| `nice -10`, `SCHED_BATCH`, slices of 0.1 or 30 ms | None beyond the noise, in separate runs | Not used |
| Periodic tasks at common times, twice a second | A mount without calls wakes 3.3 times a second instead of 9.0, and takes 0.23 instead of 0.49 ms | Used |
| The reaper checks for a core dump with one read, twice a second instead of four times | It had a fifth of the samples of both processes at 0.5 files/s. The gain was not measured alone | Used |
| A caller's groups from a file that stays open, and its user namespace with one `readlink` | −6 to −8% for a user other than root: 4 system calls per file instead of 20 | Used |
| The load counts CPU time, not waits for a processor | A starved daemon on a large host had started its reply threads: 200 to 440 µs per file, now 50 | Used |
| A cached name lasts 30 s instead of 10 | −10% in one run of `mix`, with 9.8 upcalls instead of 10.5 | Used |
| Attribute timeouts that outlast their lease while it is renewed | −2% in `mix`, although 7.6 upcalls remain of 9.8 | Not used. It widens the [limit](../docs/directory-cache.md#limit) to any stopped daemon |

For 256 processes on one mount, the loop was saturated, and four costs grew with their number. The 61 open files in `/proc` were replaced all the time, which took 7% of the samples; there are now 509.
Each attribute timeout visited every renaming thread, and each `GETATTR` every cached child. Only 64 of the 256 directories could be cached. Waking the reply threads took 8%, so they now take 6 replies each before another wakes, and poll for 60 µs. These changes were not timed separately.

## On a quiet machine

One run on 32 cores, with the cache of names and before the later changes of the table. The 40 mounts and their workers shared 4 cores, and the variants ran at the same time.

| Daemon µs per file | 7d169ffa | Default | Names | Names and attributes | That, optimized build |
| --- | --- | --- | --- | --- | --- |
| 1 worker per mount | 1,714 | 1,422 | 1,208 | 1,091 | 945 |
| 4 workers | 1,577 | 1,344 | 1,078 | 957 | 849 |
| 5 files/s per mount | 3,253 | 1,974 | 1,833 | 1,987 | 1,877 |

The workers took 230 to 360 µs more, as a mean of all variants.

Three alternating runs with all changes, which include others' work on requests and servers:

| Case | 7d169ffa | Default | `--cache-directories` | Target |
| --- | --- | --- | --- | --- |
| `publish:64`, files/s | 1,417–1,484 | 1,460–1,537 | 1,524–1,603 | About 1,850 |
| `mix:64`, operations/s | 9,407–10,284 | 9,012–11,346 | 18,425–19,605 | About 22,000 |
| Daemon µs per operation of `mix` on 40 mounts | 1,145–1,407 | 982–1,119 | 749–813 | 600 |
| `busy_mount`, files/s | 2,146–2,325 | 2,275–2,628 | 2,298–2,530 | 2.5 times the first |

Every target is missed. Why the cache gains nothing in `busy_mount` was not found.

## What stands in the way

- **1.0 ms per file** needs less code on the path of a mutation. No single function is worth removing.
- **`busy_mount`** is limited by the one event loop: 450 µs per file, of which 63% are in user space. Moving every system call to other threads would give 1.6 times the rate, not 2.5. That takes handlers on several threads.
- **`mix:64`** was sampled at 17,000 operations/s with `--cache-directories`. In samples of the callers' kernel stacks, two thirds waited for a directory's lock or the mount's rename lock, which the kernel holds during each commit.
- **`publish:64`** gains little from the cache. Its mutations share one directory, and so that lock, which probably limits it.
