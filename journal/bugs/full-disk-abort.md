# A disk that another program filled aborted the server

**Found by** an independent tester (a model).

**Symptom.** ``Assertion `sync_without_flush_called_' failed``, at a start, under renames or on an idle server, with ballast left.

**Cause.** RocksDB's info log, `store/LOG`, wrote through the default file system and not through the one that retries after
`ENOSPC`. Debian's build asserts on the write after a failed one. The earlier test filled the disk while the log's last page had room.

**Fix.** The store has no info log. Its errors go to the server's log. Retrying those writes would also have worked, but would spend
ballast on statistics. Renames and the creation of the directory and the lock file, which can also need a block, are now retried too.

**Test.** `RocksDbFullDiskTest.OpensAndSyncsWithOnlyTheRoomThatItRequests`.

**Cost.** RocksDB's flush and compaction statistics are no longer recorded.
