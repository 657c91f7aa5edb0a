# Detecting deadlocks of file locks

## Problem

Two processes that upgrade a shared `fcntl` lock waited for ever. Linux gives one of them `EDEADLK`. A false report is worse than none, because most programs treat it as fatal.

A wait is a sequence of polls, each of which the file's leader holds for up to a second. A signal or a timeout ends the wait without telling the leader.

## Options

| Option | Result |
| --- | --- |
| Log each wait | Not built. It costs two log entries per wait, and the record of a cancelled wait is still late |
| Report a cycle among the held polls | It reports cycles through waits that have ended. It remains as the planted bug `unconfirmed-deadlock` |
| Report a cycle that lasts for two polls | Not built. It takes 2 s, and a delayed poll still gives a false report |
| **Answer the other polls with a random number, and report once each wait has returned its number** | One round trip. Each wait began before the search and sent a request after it, so all were in progress at that instant |

No state is replicated, so a failover only delays the report until each waiter has polled the new leader. An owner without a lock on the file asks for no search.

## What must not count

| Wait | Reason |
| --- | --- |
| The 50 ms for which a mount repeats `F_SETLK` | The call does not block, so neither side is in a deadlock |
| `F_OFD_SETLKW` | Another process may unlock through the same description. FUSE sends the same upcall as for `F_SETLKW`, so the daemon reads `/proc/TID/syscall`, and detects nothing if it cannot |

A cycle is not detected if the search does not reach it within 4,096 locks.

## Several files

No leader sees a cycle whose files are in different partitions, so two processes that locked two files in opposite orders waited for ever. The mounts now find such cycles by edge chasing.

1. Each poll of a process that has a lock carries a probe with the random id of its wait. The leader queues that for each conflicting holder, and returns it with the holder's next renewal.
2. If the holder waits too, and its wait has a smaller id, it appends that id and sends the probe with its next poll. So only the greatest wait of a cycle gets its probe back.
3. That wait fails once a probe that it started after the first return has come back over the same ids. Each of those waits then spans the instant of the first return, for the same reason as above.

A probe may be lost, because every poll starts another. An edge takes up to a poll and a renewal, which is 2 s by default, and is passed twice. A path has at most 16 waits, and a poll reaches 64 holders.
Servers and mounts of 0.2.0 ignore probes. The library sends none, because its callers may use one token for unrelated owners of different files.

The tests are `CycleProberTest` and `OneWaiterInACycleOverTwoFilesGetsEdeadlk`.
