# Files of 32 to 128 KiB

Figures are three runs of 2 s of `scripts/bench_mounts.sh` at 47e9321, on an idle 32-core virtual machine. The variants alternated in one build.

## Problem

The `fsync` of 33,000 bytes took 4.0 ms, and that of 4,096 bytes 0.65 ms. A chunk needs four syncs in sequence: its file, that file's directory, its log entry and the extent.

## Options

| Option | Finding |
| --- | --- |
| Keep larger files inline for good | It moves the step, and fills the metadata disks with data that erasure coding cannot reach |
| Append small chunks to shared files | Three of the four syncs would remain. Repair, evacuation and rebalancing all handle one file per chunk. Not built |
| Commit inline, and let compaction write the chunk | Chosen. Small writes already leave such extents, so no format changes |

The limit is 128 KiB, because the gain shrinks with the size while each byte also passes through the log.

Compaction can be slower than the writers, so the leader needs back-pressure. A refusal would be unsafe: the retry of an applied write could be refused, and the client would send it
again as a chunk under a new request id. Each reply to a mutation carries a hint instead, and the leader accepts such writes regardless.

Compaction first skipped removed files, to save their chunks. A tester (a model) showed that the trash then kept their bytes in the metadata store for a week, outside every limit.

## Gain

| Files/s | Inline | As a chunk |
| --- | --- | --- |
| `publish:1:33000` | 143–153 | 84–85 |
| `publish:1:131072` | 93–118 | 73–84 |
| `publish:64:33000` | 934–1,230 | 935–1,030 |

These runs end before the compaction. **Each file still costs the chunk's six syncs, later.** In one run on a loaded machine,
300 kept files of 33,000 bytes took 4.7 s instead of 7.8. With their creation, rename and compaction, each cost 15.1 syncs instead of 16.5, and 19 ms of server CPU instead of 24.
Compaction repacks 16 windows at once, which shares the syncs of the log. That was not measured by itself.

## What remains

`publish:1:1000000` gives 36 to 41 files/s, and GlusterFS gave 47 in one run. The `fsync` takes 9.7 ms: the chunk crosses two connections and reaches the disk one step after the other.
The reader then fetches it in three or four parts. At 16 MB the figures are 8.5 to 9.9 against 6.
