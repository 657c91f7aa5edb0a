# A legal directory rename gives EINVAL in another PID namespace

**Found by** an independent tester (a model). It is open.

**Symptom.** Another client moves a directory's parent out of `outer`, and below a directory that has also moved. The rename of `outer` into that directory, named by a descriptor, gives `EINVAL`
if another rename on the mount holds the kernel's rename lock for over 0.5 s. It has no effect.

**Cause.** `check_path` waits 500 ms for the ancestors' dentries to move, and then answers the `GETATTR`. The caller gets the rename lock between the daemon's two moves, and the kernel finds `outer` above the target.
`choose_directory_node` prevents that for an identified caller, whose previous upcall names the other parent. Unidentified callers share one `CallState`, so any other upcall erases that record.

**Considered, and not built.** `ESTALE` for that `GETATTR` would also fail each `fstat` and `open` below a moved ancestor while the lock is held, and for ever where a second inode prevents the move.
A new inode for each unidentified lookup of an outdated ancestor would detach the mounts inside it.

**Test.** `RenameBelowAFormerDescendantGivesEinval` is an expected failure.
