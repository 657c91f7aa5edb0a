# A full disk did not return space, and could block deletions

**Found by** an independent tester (a model).

| Symptom | Cause |
| --- | --- |
| `ENOSPC` remained after all small files were deleted | Their content is in the store, which flushed and compacted only after more writes |
| Renames on a full disk of 2 GiB used up the ballast, and then nothing could be deleted | The log grew to `wal_mebibytes` whatever the free space |
| Small files alone did so on a smaller disk | Nothing kept room for a flush or a compaction |
| SIGTERM without ballast gave exit status 1 | The waiting write failed |
| `ENOSPC` from a sync stopped the server | Syncs were never repeated |

## Fix

- The log's budget is at most a quarter of the available bytes. On a full disk every applied entry is compacted at once, which flushes
  the deletions. The log is also slowed so that it cannot take the remaining space in less than 4 s, or 12 s while metadata may grow.
- As many bytes as the store has, up to 1 GiB, do not count as free.
- On a full disk a thread compacts the store. If a compaction might not fit, RocksDB's own are off, because only a manual one can be canceled.
- The store gets only half of the ballast. The log alone suffices to delete chunks.
- After `ENOSPC` from a sync, the log writes its data again and repeats the sync, and a chunk is refused. In the store it still stops
  the server, because the data to write again is gone.

## Failed attempts

All were on three servers that share 256 MiB.

1. Without the rate limit, one client filled the disk and the ballast in 2 s, before any flush had shown the store's growth.
2. Reclaiming only while the disk is full returned too little, because a compaction's temporary files end that state by themselves. It now continues
   until the available bytes are 8 times the store's.
3. Canceled compactions filled the disk: RocksDB keeps their finished output files until its next full scan, hours later. The thread now forces that scan.

## Tests

`FullDiskTest.SpaceReturnsAfterInlineFilesAreDeleted`, `FullDiskTest.LogStaysWithinTheReserve`, `NoSpaceSyncTest`.

## Cost

Up to 1 GiB of each disk. With 1,150 MiB free, 6,562 to 7,592 files of 32 KiB fit where 11,795 did. On a nearly full disk changes are slower, and a
replica that falls behind needs a snapshot sooner. Each frame of the log is copied once more in memory; that is not measured.
