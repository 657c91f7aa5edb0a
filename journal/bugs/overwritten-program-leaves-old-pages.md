# A program started with the pages of its overwritten version

**Found by** an independent tester (a model).

**Symptom.** Another mount overwrote a running program, and a process called `fsync` on a read-only descriptor of it. After the program's exit, a new start ran the old version, or died of a mixture of both.

**Cause.** The `fsync` evicted the pages and recorded the new content version for them. The program then filled them again from [its copy](running-program-overwritten.md), and the next `open` kept them.

**Fix.** The page version of an overwritten program's inode no longer advances, neither by a refresh nor by a change from this mount.

**Test.** `FsyncDuringAnOverwrittenProgramLeavesNoOldPage`.

**Cost.** None.

**The old size.** While the program runs, that earlier descriptor shares its inode, which keeps the program's size. So `lseek` with `SEEK_END` gave that size, and a cached `read` ended there.
Their `GETATTR` now gives `ESTALE` if the file has another size (`SeekToTheEndOfAnOverwrittenProgramGivesNoOldSize`). `fstat` gives the file's size.

**What remains.** `sendfile`, and a cached `read` below the old size, give the old bytes of the pages that the program has filled. They send no upcall, and an eviction lasts only until the program's next page fault.
The calls that [stop at `i_size`](calls-stop-at-old-size.md) also keep the old size. A separate inode for each `execve` would end the `ETXTBSY` of local writers. `KnownIssueRunningProgramTest` shows the old bytes.
