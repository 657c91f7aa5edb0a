# Unstored writes during an upgrade

## Problem

Registrations need feature version 5. Before it, a current mount commits each `write` before it returns, but nothing covered its modified pages.
That gap lasted past the activation, until the mount had seen the new map and registered.

## Options

| Option | Result |
| --- | --- |
| Refuse to mount below version 5 | Deletes the most code, but a host that reboots into the new package during the upgrade has no file system |
| Leaders delay every rename for some seconds after the activation | Stalls all jobs, and misses a mount that is cut off for longer |
| Write back and evict the pages every second | A store can still precede a rename by a second, and an eviction can [lose a pinned page](limit-pinned-pages.md) |
| Send the pending report of version 4 before the first page fill | Built first; fc6b0c90 has it. It left three races that no message of the writer can close, because the servers run 42d504e: they read nothing about the files below a renamed directory, erase all reports at a truncation, and cannot except the renamer's own report |
| Fail the page fill | The job gets `SIGBUS`, and so do readers of the same file |
| Fail the `mmap` | Chosen. A current mount then holds no unstored byte below version 5, and the code for the reports is deleted |

`mmap` sends no upcall. But without `FUSE_DIRECT_IO_ALLOW_MMAP`, the kernel refuses `MAP_SHARED` on a direct descriptor with `ENODEV`. A mount that starts below version 5 therefore
does not request that flag, and opens `O_RDWR` descriptors as direct until the activation. After it, the mount works as it does before Linux 6.6.

The cost: LMDB and SQLite's WAL mode fail on a host that was upgraded before the servers, until those are upgraded too.

## What remains, and why

A mount that still runs 42d504e keeps that release's defect. If it has modified pages, or is cut off before its first report, it sends nothing. A server sees the same
messages whether or not the bytes exist, so it would have to refuse every rename while such a mount may run. It cannot know that either, since a cut-off mount has no connection.

Refusing its requests does not help while it runs: its open descriptors go on accepting bytes, which could then never be stored. The servers therefore [refuse such clients](bugs/earlier-mount-writes-unregistered.md) only once the last one has gone.

`make test-upgrade` runs a rolling upgrade under mounts of both releases.
