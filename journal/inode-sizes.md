# The daemon decides the size of each kernel inode

[The kernel rules](kernel-rules.md) have since replaced `InodeSizes`.

Sources read: `fs/fuse/{file,inode,dir}.c` and `mm/{filemap,truncate}.c` of Linux 6.12, and `fs/fuse/{file,notify}.c` of the FUSE
maintainer's later tree. Experiments ran on Linux 7.3 with three local servers, at a load average of 35 to 95 on 32 cores.

## Problem

Six bugs had one cause: the daemon did not know the kernel's size of a file, and the kernel destroys what it caches beyond it.

| The kernel | Effect |
| --- | --- |
| Discards a `GETATTR` or `LOOKUP` reply if the inode changed during the request | [Short copies](bugs/short-copy.md), [old sizes](bugs/old-size-in-stat.md), [also after a truncation](bugs/old-size-after-truncation.md) |
| Applies a `SETATTR` or `LINK` reply whenever its caller next runs | [Lost stores](bugs/restored-old-size.md) |
| Calls `truncate_pagecache` some time after a reply has changed the size | [Zeros in reads](bugs/zeros-in-cached-reads.md) |
| Zeroes a page beyond the size when it writes it back | [Erased appends](bugs/mapped-store-erases-append.md) |

## Options

| Option | Result |
| --- | --- |
| Raise the size at every `OPEN` and `GETATTR` | A tester's patch. Fixed three of the six |
| Also let growth wait for the caller of a `SETATTR` | The same tester's. Lost 1 page instead of 5 |
| Direct I/O for every descriptor | Not built. Ends the zeros for `read` only, and exposes every file to [lost reads into mappings](bugs/read-into-mapping.md) and early ends of AIO reads |
| Set sizes with a `SETATTR` of the daemon | Not built. It needs the inode lock, which `lseek` and `write` hold during their upcalls |
| One mutex per inode, and four rules (chosen) | All six reproductions pass |

`InodeSizes` states the rules. It is keyed by node and not by file, so an alias is treated like another mount. A change of size fetches
the attributes again under the mutex, so nothing is ordered by change times, which a forced recovery can set back.

`O_TRUNC` now arrives as a `SETATTR`. With `FUSE_ATOMIC_O_TRUNC` the kernel sets the size to 0 twice after the `OPEN`, and sleeps between,
so the daemon could not tell when it had finished.

## Waits

A `READ` that reaches beyond the size is held during a change, with its pages locked. Nothing under the mutex may wait for those pages.

- An eviction counts as finished if a held `READ` covers its page, because the old page is then gone.
- A raise counts as finished once its thread sleeps, because `FUSE_NOTIFY_STORE` sets the size first.
- A second thread observes a lowering, with `AT_STATX_DONT_SYNC` through `/proc`.
- Threads that drop pages are awaited without the mutex.

## What went wrong

| Mistake | Found by | Repair |
| --- | --- | --- |
| A loop of `fallocate` kept the kernel from accepting a smaller size, so `fstat` never returned | `StatSeesARemoteTruncationDuringLocalAllocations` | The `GETXATTR` before each `fallocate` waits for the lowering |
| A local resize waited for a held `READ`, which waited for the end of that resize | A stress test and an independent tester (a model) | After 100 attempts a page fault gets the padded page (`PageFaultsSucceedWhileTwoMountsTruncateTheFile`). After 200, any other `READ` fails. Failing both gave `SIGBUS` to 18 readers in 20 s |
| A past caller of `link` that waited for another file's page blocked growth | That tester | Such a wait counts only while this inode has page upcalls (`BlockedPageFaultDelaysNoFileThatItsThreadHasLinked`) |
| A page fault inside `write` counted as a cached read, and gave `EFAULT` | Another tester | Calls that read no page except by a fault count too (`WriteFromAMappingSucceedsWhileTwoMountsTruncateTheFile`). They are listed, so that an unknown call gets an error and not zeros |
| A mapped reader of the linked file kept those page upcalls going | That tester | A thread outside any system call has applied its reply (`BlockedPageFaultDelaysNoLinkedFileThatHasPageReads`). One that waits inside a later call can still delay growth |
| `O_TRUNC` needed the groups of a caller in another PID namespace | `GroupMemberOpensWithTruncation` | The check of `OPEN` is used |

## Limits

No upcall marks the moment at which a caller has applied its reply. The daemon takes a sleep or 1 ms of CPU time for it, and cannot
observe a caller in another PID namespace at all.

## Cost

Medians of three, in two alternating runs on the loaded machine. They include every fix to file data that this file links.

| MB/s | Before | After |
| --- | --- | --- |
| `write` of 4 KiB | 147, 168 | 139, 150 |
| `write` of 1 MiB | 237, 284 | 246, 234 |
| Direct `read` of 4 KiB | 155, 175 | 86, 71 |
| Direct `read` of 1 MiB | 569, 524 | 585, 529 |
| `msync` of 32 MiB | 83, 81 | 80, 77 |

Not measured: each observed change of size costs a second query and a thread handoff, and `O_TRUNC` one more upcall.
