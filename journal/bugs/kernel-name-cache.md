# Cached names made a live directory appear deleted

Found by two independent testers (models).

## Symptoms

- `rmdir` raced another mount's exchange of two directories. The remaining one then listed as empty on this mount, and its files gave
  `ENOENT`: 115 of 617 rounds.
- Removing `out` while it was open, and then renaming `out.tmp` to it, gave `ESTALE` in 40 of 40 rounds, on one mount with no race.
- After a remote `chown`, the new owner's `chmod` of a frequently used directory gave `EPERM`.
- `--kernel-cache attributes` was documented to give old answers after a pause of the host.

## Cause

A name with an entry timeout reaches `rmdir`, `rename` or `chmod` without a `LOOKUP`. The daemon had to guess which directory the kernel
held. If the timeout ended before the `RMDIR`, it used the thread's lookup from an earlier call, sent no condition, and the kernel marked
the wrong inode as dead. If the timeout outlived a removal, it required the removed directory as the rename's target.

## Fix

Entry and attribute timeouts are deleted, with their two real-time threads. Every name that a system call uses is now looked up in that
call, so a thread's last lookup of an operand always belongs to it. Mending each guess was rejected: the `chmod` has no upcall in which
to do so. The code is at commit 41a3df7, and [kernel-cache.md](../kernel-cache.md) describes it.

Callers in another PID namespace share one record of lookups, so a removed directory could still become the required target. The daemon
drops that condition once a server confirms the removal.

## Tests

`CallerWithoutAThreadIdReusesTheNameOfAnOpenDirectory`,
`RmdirOfAFrequentlyUsedNameMarksNoOtherDirectoryAsDeleted` and `DirectoryTakesTheNameOfARemovedOneThatIsStillOpen`.

## Cost

A `stat` at depth 9 takes 19 upcalls instead of 11. The table in kernel-cache.md compares the two: that call took 1.5 to 2.1 times as long,
and `mix` lost 10 to 40%, on a loaded machine. It was not measured again.
