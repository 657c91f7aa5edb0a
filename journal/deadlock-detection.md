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

A cycle over several files would need a search across partitions, and is not detected. Nor is one that a search does not reach within 4,096 locks.
