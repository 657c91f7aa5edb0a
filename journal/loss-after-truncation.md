# Which losses a truncation supersedes

## Problem

A truncation to zero cancelled every loss of a writer that it had revoked, so that a failed job could not block its rerun. But a mapping accepts stores without an upcall.
A store that followed the truncation was lost, and after its `close` any other client could publish the file without it.

## Options

| Option | Result |
| --- | --- |
| Every loss marks the file | Each job that returns from an outage with a buffered write would block its finished rerun |
| A truncation keeps the `abandoned` mark of a writer with pages | After a host's crash, a rerun of any program that maps its output would need an operator |
| A loss is superseded only if its bytes reached the client while the registration was certain to be valid | Chosen. Those bytes precede the revocation, and so the truncation |

The same rule covers a writer that is revoked as stalled. Its polls succeed, so it went on accepting writes. Bytes that arrive once a callback has run for 30 s now count as unordered.

The price was a false mark: a mapper whose stores did precede the truncation blocked the rerun's rename when it returned. A client therefore writes its pages back
in the last 2 s before its registration expires. Only later stores, and those under a stopped daemon, still [mark the rerun](requeued-jobs.md).
The first version passed its unit test and did nothing on a real mount: the daemon opens the file for a write-back, and that open's GETATTR waited for the servers. It now has a timeout.
A rename before the mapper's return still succeeds. No `msync` or `close` has then returned for the store, so it can be ordered before the truncation.

## The 7 s outage

Leaders counted the 10 s from a poll's arrival, although they hold it for 3 s. They now count from its answer, and add the 2 s for a reconnection instead of including them.
A dead writer therefore delays a barrier by 12 to 15 s.

## The failed job's own renames

A client that has lost a write refuses to publish the rerun's output, a directory above it, or any directory if the file has two links. No command showed or ended that state.
Commit 7f149849 let the servers' marks alone decide for directories. It was undone: `prog > d/out; mv d final` on a host that returned from an outage then published
the unfinished output of its rerun. The refusal stays, and `fs incomplete accept` now ends it.
