# Answers about names and permissions that the kernel gives alone

Source: Debian's Linux 6.12.124. Each section shows that the daemon can neither correct nor fail the wrong call. Where failing some other call would prevent it, the section
says what that would break.

Several proofs share one step. **State that the kernel reads without an upcall cannot follow another client's change.** The change would have to wait until each host has updated that state.
If a daemon is stopped or cut off, the change then either waits without a limit, or proceeds while that kernel keeps answering: a dentry's name and an inode's owner have no expiry.

## The old path of a moved directory

`getcwd` and `/proc/PID/fd` call `prepend_path`, which reads `d_name` and `d_parent`. They return `ENOENT` or "(deleted)" if `d_unlinked`. Neither calls into FUSE, so the shared step applies.
A [poll](bugs/unbounded-kernel-state.md) bounds the time. Tests: `GetcwdGivesTheOldPathAfterARemoteMove`, `SecondInodeMakesGetcwdFailInTheFirst`.

The shared step covers only faults. A callback before the mover's reply would cover healthy daemons, and was not built. It needs more than a list of holders. A dentry changes its parent only under the mount's rename lock, which
the mover's kernel holds until that reply. Two mounts that each move a directory which the other uses would wait for each other. So every rename between two directories, on any mount, would have to take
a lock of the whole cluster before its kernel's. Inner mounts also need the dentry to move before any client can see the rename, and not only before the reply.

## Mounts inside a moved directory

By the shared step, the kernel can still have the dentry at its old name. A lookup of that name calls `fuse_dentry_revalidate`, which has three outcomes.

| Reply | Effect |
| --- | --- |
| The old node | The call sees a name that a finished rename has removed |
| `EINTR` or `ENOMEM` | The dentry stays. This was [built and withdrawn](bugs/detached-submounts.md): `mv` took the error for "no directory", replaced a file and exited with 0 |
| Anything else | `d_invalidate` calls `detach_mounts` for each mountpoint below the dentry, even if the daemon has moved it meanwhile |

Test: `LookupOfAnOldNameDetachesTheMountsInside`.

## A directory's second inode

If a lookup finds a directory whose dentry has another parent, `__d_unalias` needs `mutex_trylock` of the rename lock, and otherwise gives `ESTALE`. A `rename` between two directories holds
that lock during its own lookups, also when it is repeated. With one inode, such a rename of a remotely moved directory in use would always fail. So it gets a [second inode](dentry-tree.md).

- `flock` of a directory and `inotify` attach to one inode, and send no upcall that names them.
- A handle contains the node id. `fuse_get_dentry` gives `EIO` if the reply has another one, so the other mount can only create that inode too, or refuse the handle of a live directory.
- `follow_dotdot` stops only at the one dentry in `nd->root`. An upcall names no root, and the `GETATTR` before `..` equals that before any other name. If `/proc` hides the root,
  the daemon cannot know below which inode the caller needs the directory. Failing that `GETATTR` would fail every call in the directory.

Tests: `HandleOfASecondInodeHasSeparateLocksOnAnotherMount`, `KnownIssueHiddenRootTest`.

## The old owner

`fuse_do_setattr` starts with `setattr_prepare`, which compares the caller with `i_uid` and returns `EPERM`. A call on a descriptor walks no path, so no `LOOKUP` or `GETATTR` precedes that, and the shared step applies.
The check is skipped only without `default_permissions`. `fuse_permission` would then check no search permission and send no upcall before `..`, which would lead to an old parent.

The refused call changes nothing. The previous owner gains nothing, because the servers check its `SETATTR`. Test: `NewOwnerCannotFchmodAnEarlierDescriptor`.

## The root's handle

The root of each FUSE superblock has the node id 1 and the generation 0. `fuse_get_dentry` finds it with `ilookup5`, and `do_o_path` opens it without an upcall. [Hiding that root](bugs/root-handle.md) takes a
bind mount, and so `CAP_SYS_ADMIN`. Any other mount refuses all handles with `FUSE_NO_EXPORT_SUPPORT`, which Linux lacks before 6.9. Refusing the mount there would end every mount of
an ordinary user on Debian 12, and only a process of that user with `CAP_DAC_READ_SEARCH` can open a handle on one.

## Callers in another PID namespace

`fuse_get_req` sets the thread id to `pid_nr_ns`, which is 0 for each of them. Their upcalls therefore cannot be grouped into calls.

| Case | Proof |
| --- | --- |
| `rename` gives `EISDIR` or `ENOTDIR` for two names that never had those types together | `may_delete` compares the results of two `LOOKUP`s. They and the next `GETATTR` equal the upcalls of unrelated `stat` calls, and an error for one of those would not stop the rename |
| Mappings through two names of a file are not coherent | `vfs_rename` returns 0 without an upcall if both lookups give one inode, so two clients could win one rename. Any lookup may be the second of such a pair, so each name needs its own inode, and so its own pages. `fuse_file_mmap` sends no upcall. Failing the page faults would also kill programs that are correct because they lock |
| `chown(-1, -1)` of another user's open setuid file returns 0 and changes nothing | `fuse_setattr` removes `ATTR_KILL_SUID` from the request. It then equals that of `file_remove_privs` before a `write` or `fallocate`, which must succeed |
| SIGKILL does not end a blocked call | `request_wait_answer` sends the same `FUSE_INTERRUPT` for every signal, and then waits uninterruptibly. `EINTR` would tell a surviving caller that a mutation failed, which may still be applied |

Tests: `KnownIssueUnidentifiedRenameTest`, `KnownIssueFileAliasTest`, `KnownIssueUnidentifiedChownTest`, `KnownIssuePidNamespaceTest`.

## A directory's times after a killed call

This one does not depend on the kernel. A leader has proposed a change of an entry and cannot commit it, as on full disks. Its caller is killed. Raft cannot withdraw the proposal, so one of three things must give way.

| Choice | Cost |
| --- | --- |
| The process exits only after the commit | SIGKILL has no effect in an outage |
| Reads of the directory's attributes wait | The kernel reads them for each path through the directory. One stuck `creat` in the root would stop every read of a full cluster |
| The directory's times, size and link count change after the exit | Chosen. The history stays linearizable, because the killed call never returned |

The entry, the listing, and the path and attributes of the entry's object [do wait](bugs/late-mutation.md). Test: `ReadOfAnotherEntryDoesNotWaitForAnExpiredMutation`.

## Cases that are no wrong answers

These were known issues, and are now stated in docs/posix.md.

| Case | Reason |
| --- | --- |
| `ESTALE` for a ninth inode's handle, for reopening a removed file through `O_PATH`, and in races of callers in another PID namespace | A clear error without an effect |
| `EACCES` for a rename between two links of one file in a read-only directory | The same, and POSIX lists it |
| `ENOENT` from `link` after a local `unlink` of its replaced source; a removed file's handle opens with `O_PATH` | The VFS does the same on a local file system. The handle gives its own object |
| A caller in another PID namespace clears setgid by a write or truncation | POSIX allows that for every caller |
