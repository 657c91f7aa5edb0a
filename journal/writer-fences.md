# Writer fences and failure marks

## Problem

A job's change can wait in its mount for as long as that is cut off. If the scheduler runs the job again elsewhere, the change must not reach the rerun's output.
A registration did not cover this, because an idle descriptor has none. The guard was a timer in the client: a change that had waited 3 s failed if the file had been truncated to zero.

Independent testers (models) showed that it [missed every earlier wait](bugs/late-change-corrupts-rerun.md), and that it fired for a truncation that had long preceded the call.
A client cannot tell those two cases apart, because it does not know when the truncation happened.

## Options

| Option | Result |
| --- | --- |
| Start the timer earlier, and save its start | It still misses the waits in the kernel and in earlier upcalls of the same call, and still fires falsely |
| Compare the truncation's time with the start of the call | Needs clocks. A truncation during an outage of 4 s must then either fail the call or be overwritten |
| Keep the registration from `open` to `close` | Every crash would mark idle files as `abandoned`, and every rename would call back idle mounts |
| A second state in the registration's cell | Every barrier, scan and seal would have to test that state |
| A cell of its own, which only a truncation to zero reads | Chosen. The registration and its model stay as they are |

`specs/fences.pml` came before the code. It is a model of its own, because a fence shares no state with the bytes that `writers.pml` follows.

## Decisions

- Only a truncation to zero revokes a fence. If a writable `open` did, a short outage would end every job that appends to a shared log.
- A revoked fence fails its descriptors for good, also if no change was waiting. The job may have computed through the outage, and would then write into the published file.
- The callback waits for the holder's running changes. Otherwise a change that an outage of 5 s has blocked would land in the rerun, which the timer had prevented.
- Two truncations to zero would wait for each other. Each holder therefore waits for its own for an eighth of the time that it has already run, and at most 1.75 s. It was half until slow rounds were repeated, which then took 39 s. Each truncating session has its own round.
- The revocation ends the registration in the same entry, so buffered writes need not name the fence.
- The library first had no fences, because a process that exits without a release delays the next truncation by 12 s. It [now has them](bugs/library-file-had-no-fence.md), and a close waits for the release.

## The last acknowledgement

A change that begins after its client has acknowledged the callback can follow the truncation. Whatever the protocol, the holder's last message before the truncation can be delayed, and a change
can begin behind it. The holder cannot tell that change from one that begins just after the truncation, which must succeed. So the leader can only bound the time between its last callback and the truncation.

| Option | Result |
| --- | --- |
| One more round if the first took 2 s | The first version. A shorter outage, or one in the second round, left a window of seconds |
| Refuse each change that begins between an acknowledgement and the end of the round | A logger beside `copytruncate` gets `EIO` without a fault |
| Drop such a change and report success | A third client can see the truncation before the change begins |
| Repeat the round and the barrier until both take under 0.1 s, and double that limit each time | Chosen. An outage only adds a round, and a holder whose changes take d needs log2(d / 0.1 s) rounds |

The recall of leases and the commit follow the last round, and add to the window.

## Failure marks

The client used to keep a failed job from publishing its rerun. It searched its own records before each directory rename, which made unrelated renames [fail or hang](bugs/lost-write-fails-unrelated-renames.md),
and it forgot records beyond 4,096. The servers now keep a mark per file and session, and the directory barrier finds it like any other. A mark also covers a revoked job that has not noticed yet.

The mark of a crashed session stays in the writer index until its file is renamed, linked, accepted or removed, or its host is declared dead. That adds to the cost of a scan.

## Costs

These are counts, not measurements. A writable `open` of an existing file waits for one log entry, and the last release sends one in the background. A created file pays only the second.
A mount polls each partition in which it has a file open for writing. A truncation to zero takes a round trip to each other mount that has the file open for writing, or up to 15 s if one has crashed.
