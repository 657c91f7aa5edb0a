# Unstored writes during an upgrade

## Problem

Registrations need feature version 5. Before it, a current mount commits each `write` before it returns, but nothing covered its modified pages.
That gap lasted past the activation, until the mount had seen the new map and registered.

## Options

| Option | Result |
| --- | --- |
| Refuse to mount below version 5 | Deletes the most code, but a host that reboots into the new package during the upgrade has no file system |
| Leaders delay every rename for some seconds after the activation | Stalls all jobs, and misses a mount that is cut off for longer |
| Write back and evict the pages every second | A store can still precede a rename by a second, and an eviction can [lose a pinned page](limit-pinned-pages.md) |
| Send the pending report of version 4 before the first page fill | Chosen. Servers of both versions then refuse the file's rename and link |

The report ends with the last `O_RDWR` descriptor. After the activation it ends once the mount has registered *and* stored its pages, because a barrier that began
before the registration waits only for the report. The mount withdraws it during its own rename, which has stored the pages itself.

The cost, only below version 5: a commit every 3 s per such file, and another mount's rename of it gives `EIO` where 42d504e published it unchecked.

## What remains, and why

Each case needs a file whose writer has not yet returned from `close`, `fsync` or `msync`, or code that is already released.

| Case | Why no new code can close it |
| --- | --- |
| A mount of 42d504e has modified pages, or is cut off before its first report | It sends nothing. A server sees the same messages whether or not the bytes exist, so it would have to refuse every rename while such a mount may run. It cannot know that either, since a cut-off mount has no connection |
| Below version 5, another mount renames a directory above the file | The renamer and every server may run 42d504e, which reads nothing about the files below a directory. No message of the writer changes their result |
| Below version 5, another client renames the file within 3 s of truncating it to zero, or during the mapper's own rename | 42d504e erases all reports at a truncation and tells nobody. Its rename cannot except one client's report |

`make test-upgrade` runs a rolling upgrade under mounts of both releases. `UpgradingPageWriterTest` has the races.
