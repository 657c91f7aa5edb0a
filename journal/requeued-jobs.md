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

## One rule for three refusals

Two more renames fail although the file may be complete. One rule would allow all three: once another client has written and closed the file, the failure of the
earlier writer no longer counts. Each case has a second history with the same messages, in which that rule publishes a partial file.

| The rename should succeed | It must fail |
| --- | --- |
| History 1 | History 2 |
| A's job loses a write. B truncates, writes and closes, and is done. A later job on A renames the directory | B has only run `echo header > out`. The rename on A is the next line of the failed job |
| A is cut off while its job stores to a mapping. B truncates and rewrites the file, and renames it after A's return | B has initialized the file for A, which has stored its part afterwards and ignored the error of `close` |

In each pair the calls, their order and their results up to the rename are equal. The difference is what the programs meant, so only they can state it.

## Options

| Option | Result |
| --- | --- |
| systemd holds the connection, so that the job of history 2 stays in `close` | `umount -f`, the usual answer to a hung mount, still ends the `close`. The mount is cut off then, so the servers cannot learn of it |
| Kill the writers when the connection ends | A process that waits in its exit already has its status |
| Compare the scheduler's job id and restart count | Sound for one scheduler, but reads `/proc/PID/environ` at each creation. Not built |
| Keep the failed writer's mark on the servers until the file is published | `list` would show the second case. But files that are never renamed stay in the index that directory renames scan |
| The job accepts its file through the mount | Chosen. One call ends all three refusals. It had needed the host's key, and so an operator |

A program that is run unchanged still gets `EIO`, unless the scheduler's requeue hook runs `declare-dead`.

Two parts of those refusals were not needed, and are gone. A file with several links had blocked every directory of the failed mount, and now blocks those above its links.
A store that [precedes the expiry](loss-after-truncation.md) of the registration no longer marks the rerun.

## Why no rule exists

Take any design in which `write` can return before the servers have its bytes or their range, and in which a job can exit with status 0 while its host is cut off. Linux gives the second
to every FUSE file system, because `exit` ignores the result of its closes and an abort of the connection ends them.

Cut host A off after its job's last stored write, and let one more `write` return. In history 1, A then crashes. In history 2, the job exits, the connection is aborted, and A then crashes.
No message leaves A after the cut, and its disk need not return. So the servers and B have equal states in both, and give B's equal calls equal results. A rule that publishes the first
file publishes the second, which lacks bytes of a job that succeeded.

| Attempt to escape the premises | Result |
| --- | --- |
| Clear the mark once B has overwritten every offset that A could have buffered | B starts at the stored size in both histories, so a long append of the next step passes too |
| Clear it only if B writes without `O_APPEND` | `tar -r` and SQLite add to a file in that way, and `wget -c` uses `O_APPEND` |
| Report each `close` to the servers before it stores the bytes | The cut precedes that report |
| Commit each `write`, or log its range first | Safe, and no mark is needed. Each `write` then waits for a log sync |
