# The write-ahead log and the store

Figures are from single runs on a 32-core AMD EPYC VM with ext4 on a virtual disk, under a load
average of 9 to 17 from other work. Cache figures vary by about 30% between runs. They came from
throwaway programs that call these classes directly.

## Problem

A server hosts many Raft groups. Each needs a durable log and an applied state that may exceed
memory. A sync costs over 100 µs and a RocksDB call several µs, against a target of 20 µs of CPU for
a whole operation on three replicas. A crash may keep any subset of the unsynced sectors, and damage
must never look like a shorter log.

## One frame in flight

All shards append to one buffer. The log's thread writes it as one frame, syncs, and repeats. With
only one unsynced frame, recovery needs no sequence numbers: any valid frame header after an invalid
frame proves that the invalid one was synced. Overlapping the next write with the sync was not built,
because each frame would then have to record how far the log was synced.

Checksums are seeded with a random salt per use of a file plus the offset. A chain through the
previous frame's checksum would also reject stale frames, but it cannot verify anything after a
damaged frame, which is exactly the evidence that recovery needs. The segment number alone is no
salt: file content is logged, so a client could store a frame that becomes valid when the file is
reused.

Two hazards were found by reasoning:

- A torn frame whose header survived can be completed by one sector of a later frame with the same
  payload, and a leader does resend the same payload. Recovery zeroes that header.
- After a failed `fdatasync`, Linux may keep the pages readable but clean, so a restart would read
  the frame and its own sync would write nothing. Recovery writes the last frame again. The
  simulated disk does not model this, so no test covers it.

The first version read damage to the last frame as a torn write, and an idle server's last frame
stays last indefinitely. A synced marker would double the syncs, so the marker is only written: the
kernel's writeback makes it durable. It lies where the next frame starts, because an unsynced marker
before that frame could be lost alone and look like damage. Its cost, one `pwrite` per commit that
has no successor waiting, was not measured.

## Preallocation

Write plus `fdatasync` of one frame, in µs, about 2,000 samples each:

| | 512 bytes: p50 | p99 | 16 KB: p50 | p99 |
| --- | --- | --- | --- | --- |
| Plain append | 196 | 548 | 357 | 622 |
| New segment, grown with zeros in steps | 118 | 311 | 148 | 1,184 |
| Recycled segment | 128 | 306 | 140 | 347 |

Zero-filling whole segments ahead of time needs a second thread and makes an empty server tens of
megabytes. Instead the frame that passes the end of the file carries up to 512 KiB of zeros. That
gives the recycled median at once, and costs the p99 only until the log first wraps. A new data
directory is 124 KiB.

## Checkpoints instead of carrying records forward

Each segment starts with the hard state, compacted position and last index of every group. That is
tens of bytes per group per 32 MiB, and replaces tracking which segment holds whose latest record.
The last index also lets recovery notice that an oldest segment is missing. The in-memory catalog
stores one range per group and 128 KiB of log, not a location per entry.

Encoding an entry of 150 bytes takes 62 ns. Recovering a full log of 1.6 million such entries takes
0.97 s. It parses the log twice, once for the catalog and once for the entries, so that writing and
recovery share one set of rules.

## Changes beside the cache, not in it

[page-cache.md](page-cache.md) replaced this design. Commit 1e70493 has it.

The usual write-back cache marks cells dirty in place. A flush must then copy them on the event loop
to get a consistent cut, pin them until the write is visible, and find them inside a row of millions.
That design was not built. Here a change goes both to the cache and to a small ordered `ChangeSet`.
A flush moves that set to the background thread in constant time, a miss merges the sets over
RocksDB, and the cache may evict anything. The price is a second insert and copy for each put.

| ns per call | `std::map` (chosen) | `absl::btree_map` |
| --- | --- | --- |
| put, 1,000 rows | 201 to 241 | 261 to 277 |
| put, 300,000 rows | 1,411 to 1,464 | 1,478 to 1,641 |
| put then erase in a row of 1,000 cells | 696 to 789 | 628 to 751 |

The B-tree was expected to win and did not, probably because its slots are 96 bytes, so that a node
holds three. A cached get takes 34 to 46 ns among 1,000 rows, 143 to 184 ns in a row of 1,000 cells, and
390 to 600 ns among 300,000 rows chosen uniformly. Puts therefore miss the goal of about 100 ns. A get
follows four pointers (table slot, row, tree node, value), so packing a small row into one allocation
is the next thing to try. It has not been profiled.

A write first reads its cell, which the state machine has nearly always just done. Only a change that
knows the cell was absent can vanish when the cell is erased, which keeps temp names out of RocksDB.

A miss loads the whole row if it is under 4 KiB, and a scan if it is under 64 KiB. With 5 million
files, reading a mostly uncached record took 17 µs, a directory of 10 entries 21 µs, and an absent row
3.8 µs. These reads block the loop.

While those files were inserted at 286,000 a second, a create took 2 µs at p50, 87 µs at p99.99 and
2.5 ms at most. Eviction is CLOCK with bounded steps, and the row table is split 251 ways so that no
rehash is large.

The first accounting let the process hold 36% more than the cache budget once eviction was
constant. Charging more per row and per allocation brought that to 16% on the same test.

## Syncs and size

With RocksDB's log off, a sync is a memtable flush and creates a file. Requests wait for the next
multiple of 500 ms on the clock that all shards share, and one sync advances every group. A real
cluster that created and renamed 1,024,000 empty files with 18-byte names, mostly 10 to a directory,
flushed 4 times. Its store held 65 bytes per file per replica before the first compaction and 44
after it. Names with less in common will compress less.

## Tests

Seeded models crash the log at every kind of sync and compare the store with `std::map` under budgets
down to zero. They found no bug on their first run, so ten defects were introduced one at a time to
check them: five skipped syncs, no salt, no zeroing of a torn header, two omissions in snapshot
installation, and a shrunken row that stayed complete. Each failed a test. The torn header was caught
only by its scripted test, not by the seeded one.
