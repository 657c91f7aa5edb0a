# An entry timeout deadlocked the mount

**Found by** an independent tester (a model).

**Symptom.** A thread looked up a busy directory, and within 0.8 s waited in another lookup: `open_by_handle_at` after a remote rename of that directory, or any
name on another FUSE mount. Every path through the directory's parent then blocked. With the handle, or with `bindfs` stacked on the mount, it never ended.

**Cause.** A timeout starts when the caller of its `LOOKUP` next runs, so the daemon read that thread's kernel stack to see whether it had left the lookup. The stack
does not say which lookup, or of which file system. Each `GETATTR` of the parent waited for the timeout, and the timeout for the thread.

**Fix.** The names of busy directories get no timeout any more. That deleted `EntryCache`, its refresher thread and the guesses about operands without a `LOOKUP`.
34beb6b2 has the code. One of those guesses took `fsetxattr` of a directory for a rename and gave it `ESTALE`, and a cached name also kept an old default ACL.

A successor of 34beb6b2 holds the `GETATTR`s of directories until the inherited timeouts have ended: 430 ms after each listed caller has slept or run.

**Cost.** A `stat` at depth 9 takes 19 upcalls instead of 11. [The design's entry](../cached-entries.md#gain) has the gains that are lost.

**Tests.** `HandleOpensAfterTheRemoteRenameOfABusyParent`, `LookupOnAStoppedMountBlocksNoOtherThread`, `OpenDirectoryAcceptsAnAttributeAfterTheRenameOfABusyChild`,
and `tests/upgrade/kernel_cache_takeover.py` with the earlier release's binary.
