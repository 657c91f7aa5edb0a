# `link` gave `ESTALE` while its source was replaced

**Found by** an independent tester's history check (a model).

**Symptom.** 258 of 850 calls failed while another client kept replacing the source, although that name was never absent.

**Cause.** The kernel repeats a call only once, and the daemon had [stopped linking replacements](link-wrong-file.md#the-daemon-no-longer-links-a-replacement), because a moved ancestor made that wrong.

**Fix.** The first stale source still gets `ESTALE`, so the kernel walks both paths again. The daemon records the lookups of that repetition. If its source is stale too, and the call has no flags, the daemon looks the name up, then confirms
each dentry above it, and links that object. A moved ancestor gives `ESTALE`. A symbolic link on the path is not read again, as in `rename`, which also looks its source up after the walk.

The reply names the old inode, whose lock the caller holds and whose type the kernel expects. It has no timeout, so the next use of the new name replaces it.

With flags the source may be a descriptor, whose replacement must not be linked. The daemon then reads the path from the caller's memory, and requires that it ends in a name that the repetition has looked up.
The first version also refused numeric names, symbolic links and callers with another root directory, because a lookup by a later `open` could count for the repetition. The recorded lookups are now bound to the
registers of the refused call, so those three work. That costs a read of `/proc` for each `GETATTR` of the repetition.

**Still open.** A call gets `ESTALE` after two replacements if it has no thread id: its upcalls equal those of `open(O_PATH)` and a `linkat` of that descriptor. One with `AT_SYMLINK_FOLLOW` does too if the replacement is a symbolic link,
or if its source is a symbolic link on another file system. Only the kernel can resolve those.

**Tests.** `MountFlaggedLinkTest`, `LinkSucceedsWhileItsSourceIsReplacedWithOtherFileTypes`, `LinkThatFollowsSymlinksSucceedsWhileItsSourceIsReplaced`, `LinkOfAReplacedNameIsStaleOnlyWithoutAThreadId`.
