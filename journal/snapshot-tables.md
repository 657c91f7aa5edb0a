# Refilling a server with table files

## Problem

An emptied server needed 149 s for 30 million files. One thread read all snapshots of a server, one thread inserted them into the memtable,
and each chunk was read only after the previous one was stored.

## Options

| Option | Finding |
| --- | --- |
| Send the store's own files | They mix groups and levels, and each key contains the sender's generation |
| The leader builds the tables | It must learn the receiver's generation, and the receiver must still parse them to validate each cell. An earlier release needs the old format beside it |
| The receiver builds tables from the existing chunks (chosen) | One format, which works in both directions with 42d504e |

The leader compresses each chunk if the receiver accepts that, and reads the next one meanwhile. A pool of threads serves the four concurrent transfers. These
changes were measured only together: 24 s for 35 million objects, of which one million had 512 random bytes. The store had 2.4 GiB, and the transfers
are limited to 128 MiB/s, so the goal of 15 s probably needs a higher limit.

## What went wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| Compaction took 63% of the receiver's CPU at 3 million files | A table enters the last level only if it fits between its tables, and one table of manifests spanned all groups | Not fixed. Commit 7c8cb71e has code that cuts that level at group boundaries, but no commit calls it, so it was removed. A run that was meant to test it gave 48%: below 256 MiB the store has one level, which each compaction of level 0 rewrites |
| The model test crashed | A member `Future` outlived its cancelled coroutine, and resumed it | The coroutine takes the `Future` first |
| By reading: no progress on a slow disk | The first table waits for a sync of the store, which can exceed the 10 s timeout | The receiver answers retransmissions |

That sync makes the generation's reservation durable before any of its keys. A start could instead skip every generation that has keys, but 42d504e
does not, and a rollback to it after a crash would reuse the generation.

With real processes, refills from 42d504e to this version and back, six kills during one refill, and a downgrade afterwards each ended with a clean
`fsck` and `scrub`.
