# Full disks

## Problem

A full disk must give `ENOSPC`, keep reads and deletions working, and lose nothing. But a deletion is a
log entry, and applying it makes RocksDB write, so freeing space needs space.

## Options

| Option | Result |
| --- | --- |
| Stop the server on `ENOSPC` | Safe, but servers fill at the same time, so nothing could be read or deleted |
| Refuse growth below a reserve | Enough while only TetherFS writes to the disk. Another program can take the reserve |
| A reserve, and a ballast file that is shrunk on `ENOSPC` | Chosen |

Chunks stop at the reserve and metadata at half of it, so a chunk that was accepted can still be
committed. The refusal travels in the command and is stored like any reply. Refusing on the leader
without a log entry would let a late duplicate apply after the client had been told `ENOSPC`.

A partition refuses growth if any reachable replica is full. Requiring only a majority with room would
keep more partitions writable, but the full replica would use up its ballast and stall.

## A wrong guess

The first version let a RocksDB flush fail, made room and called `DB::Resume`. The test on a 16 MiB
tmpfs aborted inside the library: Debian builds RocksDB 7.8 with assertions on, and one fires when a
file is synced after a failed write. The retry now happens below RocksDB, in a `FileSystem` wrapper,
so it never sees the error.

## Inodes

On ext4 with 800 inodes, files of 40 KB used every inode while nearly all bytes were free. The reserve counted only bytes, so
`status` said healthy, and no server could create the files that a start needs.

Inodes now follow the same rules as bytes: a reserve that chunks may not use, and a ballast of 24 empty files for the case that
another program takes the reserve. The stamp, the identity file and RocksDB's own log file were created outside the retrying
wrappers, and now go through them. `status` reports the state `full` and names the resource.
