# File locks: the client and the mount

## Problem

Partitions replicate locks and expire them with a lease per client. The client has to turn that into
POSIX behaviour although a request can time out, be interrupted, or be answered after the lease ended.
Because the lease covers all of a client's locks in a partition, a lock that the client does not know
about would be renewed for as long as it holds any other.

## Unknown outcomes

| Option | Result |
| --- | --- |
| Run the request in the caller's task, and unlock the range if it is cancelled | Wrong: the unlock also drops what the owner held before, and can overtake the request. Not built |
| Drop the whole lease after an unknown outcome | Fences every other lock holder of the mount because one process got a signal. Not built |
| One background task per file that has no deadline, and reverts a grant that its caller did not receive | Chosen |

The revert only ever weakens bytes to their previous mode, so it cannot conflict. Waiting is a query that
the leader holds for up to a second, followed by a new attempt. It leaves nothing to undo and nothing to
rebuild after a failover, and the price is no fairness and no deadlock detection.

## Fencing

Writes carry the lease number of their file's locks, from the moment they are buffered, and the partition
refuses another number. A stopped daemon therefore needs no clock: what it buffered fails when it resumes.
Learning of the expiry from a renewal only makes `write` fail earlier.

A lock request after an expiry starts a new lease, and would succeed. For SQLite that is an upgrade from a
shared lock that is gone. The client compares the lease in the reply with the file's, takes the grant
back, and refuses locks on that file until every holder has unlocked.

## What the kernel tells the daemon

- `fuse_setlk` in `fs/fuse/file.c` sends no unlock for a close, and turns `EINTR` into a restart. So `FLUSH`
  must unlock, and a wait may be ended by any signal.
- An OFD lock arrives like a process's lock, and only `RELEASE` ends it. Its owner is derived from the
  address of the open file, which the kernel can reuse before the asynchronous `RELEASE` arrives. The daemon
  remembers the descriptor of each owner's latest request, and `RELEASE` unlocks only owners that name it.
  For `flock` the descriptor number is the owner, which never repeats.
- `close` does not wait for `RELEASE`, and `FLUSH` does not say whether it is the last. Another mount can
  therefore see a `flock` lock for one round trip after `close` returned. No fix was found.

## A lock that outlived its `close` on the same mount

xfstests generic/478 closes a descriptor with an OFD lock and tests the lock at once. It was still held, for three reasons.

| Cause | Fix |
| --- | --- |
| A test was a query that overtook the file's running unlock. The same held for the unlock of a killed process, and for the reversal of a grant | A test queues behind the file's changes |
| `RELEASE` is a background request, and `fuse_file_put` sends it only after the descriptor's read-ahead has been answered. `GETLK` overtakes it | A request that meets a conflict waits for the `RELEASE` of each locking descriptor that was just flushed: until 50 ms after that descriptor's final `READ`s |
| `RELEASE` was answered after its unlock, so 128 slow unlocks held back all further ones | It is answered at once |

Releasing at `FLUSH` is wrong, because the close of a duplicate sends one too. Waiting 50 ms before every
conflicting `F_GETLK` would also cover other mounts in most cases, but would slow each program that polls a lock.
The chosen wait costs 50 ms only if a duplicate was closed just before.

That left a `RELEASE` that waits longer in the kernel's background queue, behind 128 requests for other files. Paused servers and 128
calls of `posix_fadvise` reproduce it every time.

| Option | Result |
| --- | --- |
| Raise `max_background` to 65,535 | It bounds the daemon's memory for read-ahead, and a process that exits with more open files still fills the queue. Not built |
| Wait while 128 background upcalls are in progress | A queue of `RELEASE`s is full although the daemon has one at a time, and steady load would never end the wait. Not built |
| The daemon opens and closes its own root, and waits for that `RELEASEDIR` | Chosen. The queue is first in, first out, so the wait is exact and finite |

A first such marker also tells which `READ`s were queued before the `FLUSH`. Markers are sent only after a conflict on a file that has a
flushed locking descriptor. A daemon that cannot open its root, as after `umount -l`, has only the 50 ms.

## Failures

- Servers refused `renew_lease` as a server-to-server request, so every lock expired after one period. The
  partition's own tests bypass that check. The first test of renewal through a real session found it.
- At first every `close` of a locked file queued behind that file's running change. During an outage, a
  process without locks would have waited for another's request. Now only owners that hold or await a lock queue.

## Measurements

An uncontended `flock` and unlock through a mount took 1.3 ms and 3.1 ms in two runs (medians of 500, three
local servers, 32 cores at a load average above 50). Each is one log entry and one eviction of the page cache.
