# Replacing a mount's daemon

## Problem

An upgrade or a crash of a mount's daemon ended the FUSE connection. Every job on the host lost its descriptors, and one that was in its last
`close` exited with status 0 without its bytes. [The design](../docs/takeover.md) had to cover both events, at a small cost per upcall.

## Where the state lives

| Option | Result |
| --- | --- |
| Serialize the state at an upgrade | No cost while running, but nothing survives `kill -9` |
| Keep the tables themselves in shared memory, each update one store | Rewrites every container, and fixes their layout across releases |
| An append-only journal | Needs compaction, which copies up to 512 MiB of buffered writes |
| Independent records, each added or removed by one store | The first plan. But a refused commit discards the buffer and then records the loss, so a kill in between loses data silently. Each such pair would need its own argument |
| Records with transactions | Chosen. A slot names the transactions that added and removed it, and a commit is one store |

Commits precede each reply, each mutation and each notification that raises a size. Most tables therefore need no hook: a reply saves the node,
the descriptor or the lock owners that it concerns.

## Unanswered upcalls

The plan was `FUSE_NOTIFY_RESEND`. The daemon saves the upcalls itself instead, for three reasons.

- RESEND needs Linux 6.9, and Debian 12 has 6.1.
- After RESEND a killed caller can withdraw its upcall while its mutation is still on the way.
- The successor would not know which upcalls are still to come, and so not whether the reply to a saved OPEN was delivered.

A reply to an upcall's INTERRUPT gives `ENOENT` exactly if that upcall has had its reply. That yields the set before anything is restored.

## Applying an upcall once

The successor sends the saved bytes of a mutation again, and the repeated handler gets that result. Repeating the handler with only the saved
request id would be wrong if it decided otherwise the second time, as a conditional write or a step of `punch_hole` does.

The first version awaited all inherited mutations before it served. The tests with 100 takeovers passed. A run of fsx with kills at random times
then gave `EIO` in `ftruncate` after a stall: the truncation's barrier calls its own mount back, which did not poll yet, and so was revoked after 10 s.
Now only commits and lock requests precede the restore, and `TakeoverLoadTest` truncates and renames a mapped file.

## Other departures from the plan

| Plan | Now | Reason |
| --- | --- | --- |
| An upgrade lets the old daemon finish its upcalls | It exits at once | A lock wait never finishes, and one path gets all the testing |
| An interrupted listing gives `EIO` | It continues its snapshot | Every `glob` that met an upgrade would fail |
| The successor reads sizes from the kernel | They are saved | It cannot reach every inode, and replaced sizes decide ambiguous appends |
| One reaper for the life of the mount | One for each daemon | No process of an old release remains |
| systemd also holds the connection | Not done | A mount unit has no descriptor store, so it needs a service unit per mount |

## Cost

CPU time of the daemon, before and after, in two alternating runs on a machine with a load average of 60. The last column is the share of the
functions that save state, from `perf` in a third run. Profiling raised the total by up to 2.5 times, so the true shares can be that much higher.

| Work | Before, µs | After, µs | Share |
| --- | --- | --- | --- |
| `stat` at depth 9 | 235, 433 | 273, 383 | 1% |
| A write of 4 KiB | 37, 36 | 37, 38 | 3% |
| A write of 1 MiB, of the mount's first 200 | 2,908, 3,074 | 3,368, 3,582 | 12% |
| A publication of 4,000 bytes | 2,462, 2,525 | 2,610, 2,550 | 2% |

Large writes pay for a second copy, mostly in page faults while the file grows. With 19,900 open descriptors, the longest `pread` during three
upgrades took 86, 115 and 97 ms.

## A tracer that takes the first FUSE device

Five reproduction scripts kill a daemon just before a reply, with a tracer that follows the first FUSE descriptor to which the daemon writes. With release 0.4.0 their set-up times out.
They pass once the tracer follows the latest such descriptor: `exchange_detaches_mount`, `fsync_error_lost_at_repeat`, `removed_acl_false_eacces`, `repeated_link_false_error` and `repeated_punch_applies_twice`.
