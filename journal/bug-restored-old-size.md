# `touch` and `link` restored an old size

Found by an independent tester (a model).

**Symptom.** With a starved caller of `utimensat`, 4 of 625 pages lost synced stores, and 4 faulted inside the file.

**Cause.** The kernel applies the size in such a reply when its caller next runs, and drops the pages beyond it.

**Fix.** The reply has the [inode's current size](inode-sizes.md), and growth waits until its caller has run. Such a
reply is never queued, because its sleeping caller would count as having run.

**Open.** The daemon cannot wait for a caller in another PID namespace (`UnnamedCallerOfUtimensatRestoresAnOldSize`).

**Test.** `DelayedCallerOfUtimensatDoesNotRestoreAnOldSize`.

**Cost.** A starved caller delays the next growth of that file on its mount.
