# The cost of a small direct read

## Problem

On an idle virtual machine, a direct `read` of 4 KiB took 190 µs, and an `ioctl` upcall about 50 µs. On a host with a load average above 100, the same read took 65 µs. So the time was not work, but the wake-up of halted processors.

Each read wakes a worker thread, which checks in `/proc/PID/pagemap` whether the buffer is [a shared mapping](bugs/read-into-mapping.md). That thread then wakes the event loop.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| Check only while this mount has mappings | The buffer may be a mapping of another mount |
| Check on the event loop | That takes the caller's mmap lock, whose holder may wait for an upcall |
| Keep the result while the caller's memory size is unchanged | A `munmap` and an `mmap` of one size would lose data |
| Poll | While checks are under 300 µs apart and the host has an idle processor, one thread runs them, and it and the event loop poll for 200 µs. While that thread is busy or blocked, checks use the pool |

With it, the wait for a caller to fall asleep polls every 2 µs, eight times, before it sleeps for 20 µs. The two changes were measured only together. Writes, which have only the second, gained nothing.

## Measurements

`scripts/bench_mounts.sh BINARY programs:large` with default options, on the machine type of [program-speed.md](program-speed.md). The two commits alternated. Each figure is the median and the range of three runs, in seconds.

| Case | Before | After |
| --- | --- | --- |
| `mawk` | 2.08 (1.85–2.12) | 1.11 (0.95–1.15) |
| `sed` | 0.98 (0.92–1.01) | 0.55 (0.51–0.61) |
| `mawk` writes 39 MiB | 0.61 (0.57–0.67) | 0.62 (0.55–0.65) |
| A static link | 4.63 (4.15–4.78) | 3.01 (2.91–3.19) |
| SQLite load | 4.79 (4.50–4.80) | 4.08 (3.88–4.47) |
| SQLite query | 3.95 (3.90–3.96) | 1.70 (1.56–1.74) |
| CPU time of the whole machine per run | 43.5 (41.1–43.7) | 38.8 (37.9–40.8) |

A host without an idle processor does not poll. That case was not timed.
