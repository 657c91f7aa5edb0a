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
- Two truncations to zero would wait for each other. Each holder therefore waits for its own for half the time that it has already run, and at most 7 s. Each truncating session has its own round.
- The revocation ends the registration in the same entry, so buffered writes need not name the fence.
- The library has no fences. A process that exits without a release would delay the next truncation by 12 s, and a `File` has no `open` to wait in. It keeps the timer, which now counts from the start of the call.

## Failure marks

The client used to keep a failed job from publishing its rerun. It searched its own records before each directory rename, which made unrelated renames [fail or hang](bugs/lost-write-fails-unrelated-renames.md),
and it forgot records beyond 4,096. The servers now keep a mark per file and session, and the directory barrier finds it like any other. A mark also covers a revoked job that has not noticed yet.

The mark of a crashed session stays in the writer index until its file is renamed, linked, accepted or removed, or its host is declared dead. That adds to the cost of a scan.

## Costs

These are counts, not measurements. A writable `open` of an existing file waits for one log entry, and the last release sends one in the background. A created file pays only the second.
A mount polls each partition in which it has a file open for writing. A truncation to zero takes a round trip to each other mount that has the file open for writing, or up to 15 s if one has crashed.
