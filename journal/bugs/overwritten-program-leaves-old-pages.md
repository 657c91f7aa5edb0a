# A program started with the pages of its overwritten version

**Found by** an independent tester (a model).

**Symptom.** Another mount overwrote a running program, and a process called `fsync` on a read-only descriptor of it. After the program's exit, a new start ran the old version, or died of a mixture of both.

**Cause.** The `fsync` evicted the pages and recorded the new content version for them. The program then filled them again from [its copy](running-program-overwritten.md), and the next `open` kept them.

**Fix.** The page version of an overwritten program's inode no longer advances, neither by a refresh nor by a change from this mount.

**Test.** `FsyncDuringAnOverwrittenProgramLeavesNoOldPage`.

**Cost.** None.

**What remains.** While the program runs, that earlier descriptor shares its inode. `lseek` gives the old size, and `sendfile` the old bytes of cached pages.
