# A power loss after a restore lost the copied files

**Found by** an independent tester (a model).

**Symptom.** Six seconds after a restore and an acknowledged write, all servers lost power. Their tables were empty, and so was the
file system.

**Cause.** `cp` leaves its files in the page cache, and the server synced only what it wrote itself.

**Fix.** Each start calls `syncfs` for the data directory, the store, the chunks and the directory of `server.backup`. Doing so only
after a detected restore would miss a `chunks/` that was moved to another disk, and an `fsync` per file would visit millions.

**Tests.** `LocalFileSystemTest.StartMakesCopiedFilesDurable`.

**Cost.** A start also waits for the unsynced data of other programs on those file systems. On a machine with parallel builds, `sync
-f` took 1.6 s, and 0.02 s when repeated.
