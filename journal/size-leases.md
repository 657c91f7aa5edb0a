# Lowering the kernel's size under a lease

Source: Debian's Linux 6.12.124.

## Problem

After a truncation or a lost write, the daemon lowered `i_size` to a size that it had queried earlier. Another client could append in between. A cached `read` that started
after that append, and below the old `i_size`, sent no `GETATTR`, and then stopped at the lowered one. With delayed replies, a tester (a model) saw 8 such early ends in about
1,350 truncations. The reply to a truncation on the reader's own mount had the same window.

The simulator had found the case of a lost write, and its log checker had been changed to accept it. That checker also skipped every log that was ever truncated.
It now requires each read to reach all records that no truncation can have followed.

## Options

These were decided from the source. Only the last was built.

| Option | Result |
| --- | --- |
| Query again before or after the lowering | `fuse_cache_read_iter` and `filemap_read` read `i_size` one after the other, with no upcall between. A reader there has returned before any repair |
| Evict first, and hold the `READ`s until a second query | The same reader needs no page. Also, the lowering's `truncate_pagecache` waits for those `READ`s |
| `FUSE_AUTO_INVAL_DATA`, or no cached descriptors | Right, but each `read` sends an upcall: `awk` takes 8 times as long. Before Linux 6.6, a shared mapping needs a cached descriptor |
| Never lower `i_size` under a cached descriptor, and fail its reads | The error cannot be limited to the race. It would end `tail -f` at each truncation of its log, and before Linux 6.6 each SQLite connection at a `VACUUM` |
| Lower under a cache grant, and delay the acknowledgement of its recall | A leader grants nothing on an orphan or on a file that keeps changing, nor with leases off, and as little as 0 ms of the lease may be left |
| A logged registration | Also survives an election. But it costs two commits, needs write access and free space, and a dead reader would delay writers by 15 s |
| A [size lease](../docs/leases.md#size-leases) in the leader's memory | Chosen. It costs two or three requests per lowering, and none unless the mount has a cached descriptor of the file |

A truncation carries its own lease. A lease from before it would delay the commits for which its barrier waits. With a lease from after it, the reply might have to carry a larger
size, and the kernel would then keep modified pages beyond the truncation.

## What went wrong

| Mistake | Found by | Repair |
| --- | --- | --- |
| A `READ` lowered `i_size` while a write's reply was pending. The lowering then waited for its page, and blocked the growth that it needed next: `EIO` | `CachedReadsGetNoZerosDuringAppendsAndTruncations`, 4 of 18 runs | It lowers only when no reply can undo that |
| The request for a burst of appends has no bytes, so it passed a lease | Review | It counts as an extension |
| A pending lease on a stalled disk blocked every transfer | Review | A transfer waits 1 s |
| Writers waited 5 s without a fault, behind a copied reply, a repeated truncation, or a `READ` that asked for a second lease | The simulator | Each is fixed, and an expiry without a fault now fails the seed |

## What remains

The daemon checks the lease when it answers the upcall that lowers `i_size`, and the caller applies that answer when it next runs. Let the host stall between the two.
The leader gets the same messages as if the host had crashed, so it must admit appends after some time, or one dead reader stops a log for ever. When the host resumes,
`i_size` is lowered, since a reply has no expiry. A reader between its two comparisons then returns without an upcall. This is the limit of
[the calls that stop at `i_size`](limit-old-size.md), and needs a stall of about 5 s within that step.

Two more cases are the price of a lease that is not logged. A new leader does not know it, so it ends with an election, or 1 s into a transfer. And the
reply to a truncation must be given even if it arrives after its lease has ended.

**Tests.** `MountEarlyEndTest` and `SizeLeaseTest`. `CachedReadRaceTest` pauses a daemon at each instant of a lowering, and detects the planted bug `truncation-without-size-lease`. It detected `lowering-without-size-lease` only by the luck of its latencies, which
size watches changed; an independent tester (a model) noticed that. `SizeLeaseRaceTest` preempts the lowering instead, and detects it in its first round.
