# A descriptor from before a database's header buffers its writes

**Found by** an independent tester (a model).

**Symptom.** With SQLite's `unix-dotfile` VFS and `synchronous=OFF`, one mount connects while the file is empty, and later rolls back an update that exceeds SQLite's cache.
Another mount then commits. In 6 of 6 rounds, 1,400 to 1,700 of 4,000 rows kept the rolled-back update. 34beb6b2 fails too.

**Cause.** Since 88924990 the `open` decides whether a file is a [database](sqlite-commit-without-fsync.md), and an empty file is none. That assumed that every transaction writes page 1, which a spill
and its rollback do not. A creation stores the same answer. Before that commit the first write decided, which probably covered this case for an existing file.

**Fix.** The answer stays open while the first 15 bytes are absent or zero, which is also the state during a first transaction that spills. A write at offset 0 settles it by its own bytes.
Any other write through that `O_RDWR` descriptor reads the header again, until the file has one.

**Cost.** A program that leaves the start of a new `O_RDWR` file unwritten pays for one read per `write`, and in an outage its writes wait. One that writes from offset 0 pays nothing.

**Test.** `MountDatabaseCommitTest.DescriptorsFromBeforeTheHeaderStoreEachWrite`.
