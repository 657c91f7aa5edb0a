# Projects and quotas

## Problem

One user could fill the cluster, and finding that user needed a scan of every file. `df -i` showed 0. A limit must hold across partitions
without adding a round trip or a log entry to create, write and rename.

## Where a quota is checked

| Option | Result |
| --- | --- |
| The leader decides from totals in its memory, and puts a flag in the `Plan` | Not built. Pipelined commands all see the same usage, a rename's target project is unknown before its prepare, and a new leader knows nothing while the control group is down |
| Partitions lease shares of each quota | Not built. It has no overshoot, but a write near the limit waits for other partitions to return their shares |
| **Each partition logs the limit and the others' usage, and checks while it applies a command** | Exact within a partition: of 50 pipelined creations, the 10 that fit succeed. It survives a failover without the control group, and servers need no file of limits |

The choice costs one log entry per partition and second while the total of some quota changes. Partitions push their counters, so the control
loop's poll, whose rate varies tenfold, stays as it was.

The recovery of a staged attempt must compute the result that its first leader computed, and no lock covers a counter. So a remote `mkdir` is checked
in its prepare, whose result is stored, and a rename that retags an object of its home partition never commits from its staging record.

## Hard links

The first design gave `EXDEV` for a link between projects "unless either is being retagged". No partition knows that, so a link inside a tree that had just been
moved could fail. It also let a file leave its project for good: link it, rename the link out, and remove that link.

A file now belongs to the project of its first link, and the removal of that link queues the file. Neither `fsck` nor the
simulator's model exempts files with several links.

## Usage that enters without a write

At first no call gave `EXDEV`. Any user could then pass a limit by any amount in four ways: link an empty file into the project, fill it and remove its first name; rename a
second link in; rename a first link out and let it return; or rename a directory in.

| Option | Result |
| --- | --- |
| Charge a file to every project that has a link | Not built. Each link would need a project that retagging maintains, and directories would still pass |
| A retag skips what does not fit | Not built. The tree would hold more than `usage` shows, and keys of the old project would keep their access |
| Sum a tree before its rename | Not built. The tree keeps growing until its retagging ends |
| `EXDEV` between all projects, as on ext4 | Not built. Projects that only have a trash or keys would lose atomic renames, and every new project would give `EXDEV` while it is retagged |
| **`EXDEV` at a project with a quota, unless the same commit charges all that moves** | One check in the object's partition, which has the quotas already |

The error of an incomplete file precedes `EXDEV`, because `mv` would otherwise publish a copy of it.

## Removed files

An orphan is freed after 8.75 minutes by default. Counting it would keep a user at the limit for that long after `rm`. Not counting it would let a process write
without bound to an unlinked file. It therefore stops counting at once, and counts again after a write or after a report that it is open.

## Retagging

Each child is one ordinary mutation. Batches of local children would save log entries, but would need their own conflict handling.
On 3 servers of 2 cores, on a machine with a load average near 90, with 225,000 objects:

| Retags in progress per partition | `project create --wait` | `bench publish` meanwhile |
| --- | --- | --- |
| 16 directories of 64 entries | 22 s, with a server kill | Not measured apart from the kill |
| 4 directories of 32 entries | 43 s | p99 24 ms, against 22 ms before |
| **Up to 16 directories that share 256 entries** | 26 s, at a load average near 70 | p99 40 ms, against 22 ms before |

Small directories need many items at once, and large ones large pages. Each figure is from one run.

## Cost

`bench publish --clients 128 --seconds 7 --files 1000` on 3 servers of 1 core, alternately, at a load average of 50 to 70. Throughput varied
twofold between runs, so only the CPU time says anything.

| Build | Server µs per operation | Requests per operation |
| --- | --- | --- |
| Before | 254, 256, 246 | 1.15–1.16 |
| Counters | 245, 238, 267 | 1.13–1.15 |
| A project, with all three kinds of quota | 265, 221, 257 | 1.13–1.16 |

These runs cannot resolve 5%. In `perf`, the counters, *all* decoding of object records and all cell reads and writes together took 0.9% of the servers'
cycles in their own code, and 1.2% with the quotas.

The last two cases of `scripts/bench_projects.sh` resolve more. Two clusters ran them at the same time, for 8 s, so that both met the same foreign load. That load was very high in the last two runs.

| `publish` | Files/s without | With |
| --- | --- | --- |
| Three quotas, 512 library clients | 8,124, 8,210, 8,179, 980, 1,129 | 8,061, 8,286, 8,056, 1,008, 1,023 |
| Three quotas and a [project's key](scoped-keys.md), 64 clients on 4 mounts | 940, 941, 992, 211, 243 | 941, 938, 968, 205, 237 |

The median costs are 0.8% and 2.4%, and the worst pair's is 9%. A first series started the two clusters' runs seconds apart. It showed quotas 10 to 23% slower and keys 5 to 18% faster.

Six writers in six directories wrote 11.7 MiB/s against a limit of 60 MiB, and stopped at 70.3 MiB: an overshoot of 0.9 s of writes.

## What failed

- A directory that was created in another partition did not get its parent's project. `fsck` found it in the first manual trial.
- An `O_APPEND` write is not buffered, so its `EDQUOT` marked nothing, and `job >>out.tmp; mv out.tmp out` published a partial file. It is now a loss like any other.
- At the file limit `touch` failed and `mkdir` succeeded, because the new directory's partition had older totals. The home partition now checks too.

## An extra file in `usage`

After random operations under kills of mount daemons and servers, `usage` counted 1 and 3 more files in two projects than a walk found. `fsck` agreed with the counters, so these were
removed files that counted as in use. A write after a concurrent removal can explain the three. The single file had been closed, and nine runs with daemon kills alone did not repeat it.
[Four causes](bugs/removed-file-counts-again.md) were found later.

## A trial on upgraded data

A model followed the manual as an administrator would. Release 42d504e wrote 36,000 objects on 3 servers, which were then upgraded one at a time. While `bench publish` ran on two mounts
through two server kills, it created projects and quotas, exceeded a quota, set ACLs, removed a tree, restored it as its owner with a project's key, and mounted with that key and a read-only one.

Each command gave the documented result. `usage` equalled a count by `find`, the restored tree had the same bytes, times, links and ACLs, and its old handle stayed stale.
`publish` checked 42,441 operations without a violation, its longest stall was 481 ms, and `fsck` found no defect.
