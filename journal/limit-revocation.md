# Which calls revoke a writer, and why some must

## Problem

Every call that had waited 12 s for a silent writer revoked it. So an `ls -l` discarded the buffered appends of a mount that was cut off, and so did the
rename of a directory far above any open file, although that rename then failed. Neither call needs the bytes to be gone.

## Options

| Option | Result |
| --- | --- |
| Revoke, and let a returning writer commit if the content version is unchanged | A writable `open` changes no version, yet its caller has read the size and will write there. The mark would need its own barrier |
| Turn the exclusive registration into an ordinary one | Another client's append then takes the offsets of the buffered ones. `SUSPENSION_ADMITS_CHANGES` in `specs/appends.pml` shows that |
| Let queries pass a silent holder, in the leader's memory | Each new leader would delay `ls -l` by 10 s again, for as long as a dead host's file exists |
| Log a suspension that only queries pass, and fail a rename without any log entry | Chosen. Only a call that goes on to change or publish the file revokes |

A holder ends its burst when its registration expires, 3 s before a leader can suspend it. The appends that queries miss are thus the ones that a revocation would have lost.

## What remains

Let mount A have returned from `write` without a round trip, and then be cut off. Client B opens the file for writing, or takes a lock of A.
The servers get the same messages whether A has crashed or will return.

1. If B waits until A returns, then every crash blocks the rerun of its job for ever. So B must proceed after some time.
2. B then writes, syncs and publishes. If A stores its bytes afterwards, they replace acknowledged bytes, or add a stale tail to a published file.
   Ordering them before B's writes is wrong too, since B has already read the file without them. Under a lock, that holds for every file which the lock guards, and
   the file system does not know which those are. So A must discard them.
3. A's `write` has returned, so only a later call can report that. Each of `write`, `fsync`, `msync`, `close`, `rename` and `link` does.
   A process that exits without `close` gets no result at all, because the kernel ignores the errors of the descriptors that it closes.

Only the premise can be given up. A commit per `write` makes `awk > out` 25 times as slow ([measured](append-bursts.md#measurements)), and `O_DSYNC` offers it per descriptor.
A store to a mapping sends no upcall, so nothing can make it wait.
