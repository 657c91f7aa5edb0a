# fsck on the servers

## Problem

One client thread downloaded every record: 139 s at 30 million files, so 2.6 hours at 2 billion. It kept every directory in memory,
and the leaders read the pages on their event loops.

fsck already turned each record into terms that cancel in one sum per object. What remained was to add those terms up without moving them.

## Options

| Option | At 2 billion files, by calculation |
| --- | --- |
| Each range of rows returns its nonzero sums | An entry and its object are usually in different ranges: 64 GB, or 11 minutes of the client's link |
| Sums per bucket of objects | A further scan must find the objects of each nonzero bucket, and each concurrent change spoils one |
| Leaders exchange their terms | A protocol between all pairs, with state that every change of leader loses |
| An invertible Bloom lookup table per partition (chosen) | At most 400 KB each. Their sum lists up to 10,000 suspects directly |

Pages of different instants make a suspect of every object that changes during the scan, which would be millions. Each leader therefore reads
one snapshot, and all start together. Only transactions between two snapshots remain. A snapshot also lets the work leave the event loop:
a second `PartitionState` on a read-only store runs the unchanged `scan_partition`. The same `PartitionSummarizer` runs in the client for a
server of an earlier release, and when the sketches overflow.

A cell stores the sum, and its products with the two halves of the object's id. Terms are modulo 2^64, so an even sum has no inverse, and a
product with the whole id would lose its upper bits. With halves, up to 32 trailing zeros are harmless, and the spare bits verify the result.

| Check | On the servers |
| --- | --- |
| Reachability | A leader contracts its local subtrees, and sends only the links that cross partitions |
| Projects | A second sketch: an entry adds its directory's project, and a parent link subtracts its object's. The client used to keep two children per directory |
| Chunks | The leader looks them up, and returns the extents that fail. Chunk groups now load those rows in the background |

## Results

| Tree | Before | After |
| --- | --- | --- |
| 3.5 million objects, on a loaded machine | 10.7 s, with 7.8 s of CPU in the client | 1.4 s, with 0.06 s in the client and 5.6 s in the servers |
| 35 million objects, idle | 139 s at 30 million files | 6.8 s |
| The same at 60,000 operations/s | | 22 s for two scans. The slowest operation took 87 ms, against 40 ms before |

The second scan then built every record before it discarded the unselected ones. Skipping those rows cut the CPU time of both scans together from
7.0–8.0 s to 6.0–6.7 s, at 1.5 million files on a loaded machine.

## Limits

A change of leader restarts that partition's summary. With over 80,000 suspects, fsck is as slow as before. That many can come from a forced
recovery, from a pending retag of a very large directory, or from hard links between projects.
