# Unnamed files

`O_TMPFILE` gave `EOPNOTSUPP`. Such a file now starts as an orphan, and its link is an ordinary one, with the same writer barrier.
The link must end the file's collection, but the orphan queue is ordered by log index.

| Option | Verdict |
| --- | --- |
| A hidden name | Changes the directory, and remains after a crash |
| The collector skips a file that has a link | After a link and a removal, the old item would free the file before its grace period |
| The file's record holds the index of its item | Chosen. The field also marks the file as linkable |

The collector requeues a linkable file that has an intent, because another partition may already have committed the entry.
libfuse 3.14 lacks the opcode, so the daemon passes it a copy of the upcall as a `CREATE`.

One Python process published 300 files of 4 KiB into one directory per run, and then read them back. It used one mount and three servers on one shared
32-core machine with a load average of 23. The runs alternated.

| Calls | Median of each run, in ms |
| --- | --- |
| `open`, `write`, `close`, `rename` | 5.14, 4.61, 4.75 |
| `open` with `O_TMPFILE`, `write`, `linkat`, `close` | 6.13, 4.91, 5.16 |
