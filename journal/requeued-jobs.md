# Resuming the file of a crashed host

## Problem

A job that is requeued after its host's crash, and continues its file as `wget -c` does, gets `EIO` from `rename` until someone runs
`host declare-dead` or `fs incomplete accept`. It should need nobody, and a partial file must still never be published as a success.

## A rule that was reverted

Commit a2cfd2ef removed a dead mount's mark at the first write of another mount that had opened the file after the revocation. A bare `mv`, a
concurrent writer, and a write through the same mountpoint in the same boot kept it. The argument was that, with [takeover](takeover.md), the dead
mount's job is dead or still blocked in `close`.

That is false if the daemon and its reaper are both killed, as by `pkill -9 -f tetherfs` or with their container. Compare two histories.

| | Host A | Then host B |
| --- | --- | --- |
| 1 | Crashes while a job writes `f` | The requeued job appends to `f` and renames it |
| 2 | Loses both processes during the job's `close`. The job ignores the error and exits with status 0 | The next step appends to `f` and renames it |

In both, A sends the same messages and then none, and B makes the same calls. The rename must succeed in 1 and fail in 2, so no rule of the
servers or of B's mount is right for both. A reboot of A proves nothing either, because it can follow history 2.

## What would work

History 2 must become impossible: a process that cannot be killed must hold the connection, so that the job stays in `close`. systemd's descriptor
store is one, given a service unit for each mount. A registration could then say so, and the reverted rule would apply to those only. A forced abort
of the connection, followed by a kill of the daemon, remains to be examined.

Until then only the scheduler knows that the job has not succeeded, so its requeue hook runs `declare-dead`.
