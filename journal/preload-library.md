# A preload library for renames and unlinks

## Problem

In `publish` with 64 clients, each kernel holds the output directory's lock for 2.5 commits per file, and each commit takes 1.35 ms. Even syncs that cost nothing
[raise the rate by only 13%](publication-latency.md#what-bounds-it-at-003fda0).

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| How does a call reach the daemon? | An `ioctl` on the parent directory. It has the caller's credentials, and a takeover repeats it like any upcall | A socket, which would need both again. `setxattr` on the directory, which takes the same lock |
| How does it name a second directory? | A token that the daemon signs for an open directory. The key passes to successors | Its inode number, with which a caller could leave a `chroot` or a bind mount |
| Who reports errors? | The kernel: the library repeats a refused call as a system call | The daemon, which would have to copy the kernel's order of checks |
| Directories? | The kernel moves them | They would have the limits of a move by another host |

The daemon cannot tell whether the sender of an `ioctl` has a Landlock rule. So the mount needs an option too, and it is off by default.

## Gain

Three runs of 2 s of `scripts/bench_mounts.sh` at 47e9321, on an idle 32-core virtual machine:

| | `preload` | `publish` |
| --- | --- | --- |
| 1 client, files/s | 187–216 | 178–211 |
| 64 clients, files/s | 2,400–2,740 | 1,420–1,510 |
| Their p99, ms | 19–24 | 49–54 |
| Daemons' µs per operation | 547–602 | 515–547 |

The kernel still holds the lock for each creation. The library was not measured on separate machines.
