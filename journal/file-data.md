# File data

## Problem

Files reach hundreds of gigabytes. Through the Raft log each byte would be written twice per replica, and a 4 MiB entry would
delay every metadata commit that shares the log. Bytes that bypass the log lose what the log gives: agreement on what exists,
catch-up, and removal of what a failed write leaves behind.

## Decisions

Only the first column was built. The alternatives were rejected by argument, not by measurement.

| Choice | Alternative | Why |
| --- | --- | --- |
| The writer sends to the leader, which sends to the others | The writer sends to all replicas | A client's link would carry three copies, and the group would have to trust its claim of a majority. |
| Ids are (term, counter), and entries carry a watermark | Remove unlogged files after a timeout | A timeout is wrong for a paused leader or a replica that is behind. "Below the watermark and not listed" is true at every applied index. |
| A retry makes a new chunk | Retries reuse an id | No stored replies, and the retry may go to another group. Collection is needed anyway, for writers that die. |
| Write a temporary file, then rename | Write in place | A file's name then proves that it is complete, so the pass after a restart reads no file. |
| A read returns the intact prefix | All or nothing per replica | Three replicas with different bad blocks still hold the chunk. Repair is an ordinary read, so it merges them too. |
| The leader drops the remaining copy after 2 s | Wait for every replica | One stalled disk would hold the leader's whole memory budget. |
| One directory per group | One directory per server | Each group lists only its own files at a restart. |
| A leader cache in the chunk client | A second `Router` | `Router` retries one group until the deadline. A writer should move to another group at the first failure. |

`kCorrupt` needs two rounds. In one round the leader can say "listed, but my copy is bad", the chunk can then be deleted, and
the followers say "not here".

## Failure detection on a busy link

A connection counted only whole frames as input, and a ping waits behind the frame that is being sent. Thirty-two chunks
that share 100 MB/s take 1.3 s each, so a timeout that tolerates them would stall a stream for seconds behind a paused server.
Now any part of a frame counts, the receiver of a long frame sends a pong every 25 ms, and the timeout is 600 ms.

| Case (3 servers) | Result |
| --- | --- |
| All traffic shares one 800 Mbit/s `tbf` queue, 32 chunks in flight | Writes 29 MB/s (limit 33), reads 98 MB/s (limit 100). No chunk written twice or fetched, no peer timeout, no election. |
| SIGKILL of a server during writes, 8 in flight | Slowest write 362 ms |
| SIGSTOP of a server during writes, 8 in flight | Slowest write 820 ms |

In the first case the slowest write took 8.3 s, close to the 10 s after which a request is sent again. A request is now not
sent again while its connection has a backlog.

## Throughput

One single-threaded client calls `write_chunk` and then `read_chunk` for 2 GiB of 4 MiB chunks, against 3 server processes with
2 shards each. All share one VM with 32 cores and one ext4 disk. Builds ran beside it (load average 30 to 57), so the figures
are noisy. Reads come from the page cache.

The limit for writes is the disk, which takes three copies. Twelve parallel `dd` with 4 MiB blocks and `fdatasync` wrote 930 to
1,430 MB/s in six runs, buffered or direct, which allows 310 to 480 MB/s. The limit for cached reads is the client's one core.

| Version | In flight | Write MB/s | Client CPU | Read MB/s | Client CPU |
| --- | --- | --- | --- | --- | --- |
| Frames copied into one growing string | 16 | 351 to 385 (3 runs) | 90 to 94% | 989 to 1,290 | 97 to 98% |
| Frames serialized in place, one buffer per large frame | 16 | 407 to 585 (5 runs) | 52 to 76% | 1,058 to 1,795 | 91 to 98% |
| The same | 1 | 137 | 10% | 493 | 42% |
| The same | 64 | 447 | 50% | 919 | 91% |

The first version reached only 408 MB/s on tmpfs, so the client's core was the limit. Each frame was serialized
into a temporary, appended to a string that was reallocated as it grew, and moved again as the socket drained it. In
alternating runs the change alone took writes from 351 and 385 to 585 and 571 MB/s. That exceeds the estimate from `dd`, which
shows how much the disk's speed varies here.

One copy remains in each direction, in Protocol Buffers' serializer and parser. The leader's disk write and its two sends share
one buffer. The three servers together use 10 to 15 s of CPU per GiB written and read, of which `pwrite` into the page cache
is 30%.

`O_DIRECT` and flow control for writers came later: see large-files.md.

## A chunk that nobody can supply

A learner was promoted only once it held every chunk, so one chunk without an intact copy stopped the repair of its whole group. It
also went back to the end of the fetch queue with a growing delay. Such a chunk is now recorded as lost: it does not count for
promotion, is retried by a separate task, and shows in `status`.

| Option | Finding |
| --- | --- |
| A log entry that marks the chunk | Needs a new command and a second one to undo it, since a server may return or an operator may restore the file |
| Each replica finds out for itself | A restart repeats two reads per lost chunk. No format changes. Chosen |

The existing verdict, "every replica answered that its copy is bad", missed the main case: during a repair one host is dead and never
answers. After a minute of failures, a host that is lost or being removed now counts as having no copy. That gives up a copy that
may still exist, but only when a majority of the chunk's holders has failed. Clients keep waiting for such a host until the move ends.
`LostChunkTest` has both cases.

That change introduced a data loss: the replaced server, on its return, followed the map and deleted its replica with the only
copy. The same deletion ran when the server had been added to the group again, and when it had been removed from the cluster.

| Option | Finding |
| --- | --- |
| The group asks former members for lost chunks | A removed server has no address in the map, and the former member would still need to learn when it may delete |
| Ask the group inside the replica's deletion | The log records of the replica would stay until the group answers, and the group may be waiting to add this very server |
| Ask only the leader | After a restart it does not know that its file is damaged. The replacement always knows that it has none |
| The former member offers its files to every replica, in the background | Chosen. The files are the only state, and each start looks for them |

A removed server used to refuse to start. It now starts while it has chunk files. A former member sends only wholly intact files:
one with a damaged block is kept until the chunk is deleted, but is not merged with the group's intact blocks.
