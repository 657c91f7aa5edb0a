# Checking file data and locks in the simulator

## Problem

The sequential model held a file as one string of at most 32 KiB, and knew no locks. Files now reach
1 PiB, a lock can expire without any call, and buffered I/O is not linearizable.

## Choices

| Question | Rejected, not built | Chosen |
| --- | --- | --- |
| Content | Copy-on-write blocks, which hash canonically but need a second structure for holes | Segments that share the bytes of each write. Equal bytes may hash differently, which only costs pruning |
| Lock expiry | A background operation that is always pending | A conflicting grant marks the holder as expired, and its later writes must fail |
| Buffered I/O | An operation that spans from write to flush. It may apply in parts or be lost, so nearly anything would pass | Application scenarios in a directory that the history does not enter, each with its own invariant |
| A writer that races with collection | Wait for a random pause to hit the window | Start a write, run until a chunk file appears, then suspend the writer for 1 to 3 grace periods |

## Evidence

Each defect was planted alone. The first three stop at the third violation.

| Defect | Seeds with a violation | Found by |
| --- | --- | --- |
| No chunk fence | 3 of 12 | fsck |
| No lock fence | 3 of 11 | The counter |
| A chunk is acknowledged before its sync | 3 of 3 | A read |
| Rename does not flush | 20 of 30 | |
| Later pages of a listing ignore its version | 6 of 30, and 1 undecided | |

## Failures

- 8 of the first 12 seeds lost a lock without a fault. Servers refused lease renewals from clients as
  server-to-server requests.
- One seed in 2,600 had a refusal with no visible holder. A grant's reply was lost until the session
  and the lease had expired, and the resent request was refused. The contract of `set_lock` lets a
  failed request be seen, so the model was wrong. Where locks may expire, it now ignores a refusal
  that overlaps a conflicting refused request. Two such requests can therefore excuse each other.
- One seed in a further 1,000 lost a lock without a fault. Requests that waited for the lock had filled
  the request limit of a forwarding connection, and the holder's renewals were refused as overload.
  Waits now get at most half of each limit.
- The next 1,000 had the invisible holder again, with a resent request that found the file deleted, so
  any failed request now counts. Two more seeds had an unknown outcome without a fault: after clock
  jumps, a partition's session horizon was 58 and 271 ms ahead of the stamp of a new mutation.
  A client now stamps a mutation again if no earlier attempt can have been executed.
