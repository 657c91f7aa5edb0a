# Buffered appends

## Problem

Each `O_APPEND` write was a commit, because only the server knew the end of the file. `awk >> out` paid one per 8 KiB.

## Options

| Option | Result |
| --- | --- |
| Buffer, and commit at the server's end | The mount would not know the offsets of its own bytes, so its reads, sizes and saved buffers would each need a second form |
| An exclusive registration that survives reads | A query would have to name its session and remember the files that it has flushed |
| An exclusive registration that every callback ends | Chosen. The leader has one rule, and a buffered append is an ordinary write |

The design asked for exclusivity at the second append, and let the leader withhold it for 5 s after a conflict. Acquiring and ending it costs two commits, so a program that calls `fstat` after each append
would have become slower by half or more. One rule in the client replaces both: eight consecutive appends with no foreign change. The worst case adds a quarter.

`specs/appends.pml` came before the code. Its variant `ONLY_LEADER_CHECKS_HOLDER` shows why the log entry repeats the leader's check. The model has one kind of query, and so missed what
`EveryQuerySeesTheBufferedAppends` found: a listing with attributes read its objects without a `View`.

A holder's commit must never wait for a query of its file. So any other write first ends the burst, since a write-back reads the file, and the permission query of a chunk server ignores the holder.

## Measurements

`awk 'BEGIN { for (i = 0; i < 1000000; i++) print i, "ACGTACGTACGTACGTACGTACGT" }'`, 32 MB, three local servers, load average above 100.

| Build | `> out` | `>> out` | Mutations of `>>` |
| --- | --- | --- | --- |
| 42d504e, one run | 0.53 s | 13.5 s | 3,894 |
| With bursts, three alternating runs | 0.63, 0.60, 0.41 s | 0.53, 0.56, 0.62 s | 17 or 18 |

## Costs

At first a reader revoked an appender that was cut off in a burst, which lost appends that had returned. It [no longer does](limit-revocation.md). A dead holder delays `stat` and `ls -l` once, by up to 15 s.

## Removal

Mounts no longer buffer appends: a crash [lost appends that had returned](bugs/crash-loses-returned-appends.md), which 42d504e had promised to keep.
Commit 34beb6b2 holds the client's code, in `src/client/data/append_burst.h` and its callers. `>> out` again costs a commit per `write`, as in the first row of the table above.
Servers still replay and serve exclusive registrations, and grant none from feature version 6.
