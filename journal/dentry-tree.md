# The kernel's dentry tree after another client moves a directory

Sources read: `fs/{namei,dcache,fhandle,stat}.c`, `fs/exportfs/expfs.c` and `fs/fuse/{dir,inode,readdir,dev}.c` of
Linux 6.12, and the lookup half of a later `fs/fuse/dir.c`. Experiments ran on Linux 7.3, on a loaded machine.

## The problem

The kernel has one dentry per directory inode, and trusts its parent pointer.

| Code | Decides without the daemon | Wrong answer in 1e70493 |
| --- | --- | --- |
| `follow_dotdot` | `..` is `d_parent` | `rename("tmp", "../output")` published into the old parent |
| `getcwd` | The chain of names; `ENOENT` if the dentry is unhashed | The old path, or `ENOENT` after a lookup of the old name |
| `d_splice_alias` | `ELOOP` if the found dentry is above its new parent | For an existing entry |
| `__d_unalias` | Moves the dentry only if `trylock` gets the rename lock and the old parent's lock | `ESTALE` in 5 to 8% of trials beside creates or renames |
| `lock_rename` | `EINVAL` if the source is above the target's parent | For a valid rename |
| `reconnect_one` | Asks for the parent, lists it, looks the name up | `ESTALE` for 15 to 30% of handles during renames |

FUSE has no notification that moves a dentry. Only a caller's lookup or rename does.

## The daemon as a caller

A thread of the daemon makes those calls on the mount, and `DentryWalker` answers its upcalls from the daemon's model of the
tree, without changing anything on the servers. A lookup moves the dentry if the locks are free. Otherwise a `rename` from the
old entry to the new one waits for them.

- The thread has its own descriptor table. A thread that waits for a FUSE reply cannot be killed, so with a shared table a
  killed daemon would never close the device.
- It opens the mountpoint for each job, because a descriptor that it kept would make `umount` fail. It checks the device
  number and uses `RESOLVE_NO_XDEV`, so its `rename` cannot reach another file system.
- Its replies carry real attributes, because other callers' permissions are checked against the same inode.
- Each move carries the start of the observation that justifies it, and is refused if a later one has confirmed the parent.
  Otherwise a slow lookup could move a dentry back under a caller that is about to follow `..`.

| Upcall that is held | Until |
| --- | --- |
| `GETATTR` of a directory, which precedes `..` | Its dentry and those above it have their present entries |
| `LOOKUP` that finds a directory with a dentry elsewhere | That dentry has the new parent. `__d_unalias` takes no lock within one parent |
| The repeated `LOOKUP` of the old name | The unhashed dentry has its new name |
| `LOOKUP` of `..` for a handle | The dentry is connected. `reconnect_one` then accepts not finding the name |

In the second case the dentry passes through the name `.tetherfs-moving-NODE`, because a second lookup of the real name would
wait for the held one. In the last the reply is the root: the kernel lists that directory for nothing, and the true parent may
be huge or removed meanwhile.

## When the held caller has the lock

A held `LOOKUP` has its directory's lock, and a `GETATTR` may come from `may_delete` under the rename lock. The move then waits
for the caller and the caller for the move. The daemon samples its thread's state and counts only the time in `D`, so a slow
server or a busy processor causes no timeout.

- A `LOOKUP` first makes the kernel unhash the old dentry, which takes no lock and frees the node unless it is in use. Otherwise
  it returns another node id. Such an alias used to be meaningless to other mounts, and `name_to_handle_at` exposes it. A
  directory's first seven aliases now contain its id below a marker bit, in the partition bits that a cluster does not use.
- A `GETATTR` is answered, since a caller under a lock has finished its walk. FUSE does not mark the end of a system call, so
  that is a guess. If the thread's next upcalls are not those of a mutation and reach the old parent, it gets `ESTALE`, and the
  kernel repeats the call without locks. A review found that `open("..", O_PATH)` has no next upcall, so a call that
  `/proc/TID/syscall` shows to hold no lock now waits without a limit.
- If a rename's source is above the other parent only in the kernel's tree, its lookup returns an alias and the servers decide.

## An unhash job that outlived its lookup

A 15-minute black-box run (seed 3179329626) once saw `getcwd` give `ENOENT` directly after a successful `stat` through `..`.
The first guess was the 100 ms takeover interval of two inodes. `DelayedDentryJobKeepsTheWorkingDirectoryValid` reproduces the
symptom, and a trace of one failure showed another cause. The black-box run had no trace, so its cause is inferred.

1. `prepare_lookup` could not move the working directory's dentry, and started the job that unhashes it.
2. That job exceeded its lock timeout or was overtaken by the move. The lookup was answered, and only the move was cancelled.
3. 8 ms later the job unhashed the dentry at its new entry, after the caller's `GETATTR` had confirmed it.

Both jobs are now cancelled before the reply, and a cancelled walker's lookup gets `EINTR`, which keeps the dentry. That did not end
the failure: seed 8000012 hit it again, the third time in about 100 minutes of runs.

## Every way to unhash a dentry that is in use

So the causes were listed from the source instead of from traces. Which of them the black-box runs hit is unknown.

| Cause | Test | Before the fix |
| --- | --- | --- |
| A move that outlasted its lock timeout took the entry from a second inode | `DelayedDentryJobKeepsTheWorkingDirectoryValid` | Failed |
| An inode could take the entry back only once in 100 ms | `EachOfTwoInodesHasThePathAfterACallInIt` | Failed |
| A revalidation of the old name started before a move and failed after it. The kernel unhashed the dentry at its new entry, and the model did not | `WorkingDirectoryIsValidAfterLookupsHaveRacedItsMove` | Failed once in 386 rounds |
| A revalidation succeeded after the dentry had left. The model put it back, and the kernel did not | The same | |
| The `ESTALE` that restarts a call, and `EINTR` or `ENOENT` from `rmdir` or `rename`, unhashed dentries without a record | None | |
| A walker applied its reply after a later `GETATTR` had confirmed the dentry, or renamed it from an older observation | None | |
| A working directory stayed below an unhashed inode, to which a later job gave its temporary name | None | |
| `/proc/TID/syscall` said `running` for a preempted `stat`, which then waited only 1 s for a lock | None | |

Two rules replace the special cases.

1. **No earlier work changes a confirmed dentry.** A `GETATTR` stamps each dentry on its path. Every answer to a walker compares
   the stamps of the dentry that it moves and of the one that it replaces, and reserves both until its system call returns. It may
   replace another inode of the same directory only while a caller is held for that.
2. **The model is trusted only while no upcall had an unknown effect.** A `LOOKUP` does not say which dentry it revalidates, so the
   table remembers the last 256 entries that nodes have left. A repeated lookup, which follows each invalidation, makes all nodes that had
   its entry suspect. The next `GETATTR` waits until a walker has reached the node again.

`RenameLockHolder` makes the first two tests independent of timing. A `getdents64` faults on a mapping of a stopped mount while it has
its directory's lock, and a `rename` waits behind it with the rename lock.

Cancelling each job with its last waiter would be simpler than rule 1, but a process that only calls `getcwd` would then keep the
temporary name. By the source, a `RENAME_EXCHANGE` of a name with itself could hash both inodes under one name. It was not tried.

## Calls that end at `..` without an upcall

The guess that a `GETATTR` comes from under a lock is checked by the caller's next upcall. `openat2` with `O_PATH` sends none, and
`chmod("..")` sends only `SETATTR`, so both used the old parent. The guess is now made only for system calls that are known to check
their last directory. Every other gets `ESTALE`, and its repetition waits before it takes a lock.

That broke `open_by_handle_at`, which was on neither list and which the kernel does not repeat: 4 of 7 black-box runs of 15 minutes got
`ESTALE` in a call of over 1 s. `HandleOpensAfterALongWaitForAKernelLock` reproduces it. That call, `inotify_add_watch` and the others
that take no lock now wait without a limit.

A later black-box run (seed 9200016) published `../output` in a wrong parent. The next upcall was compared only with the parent that the
dentry had at the reply. A move that had waited for a lock through two renames could meanwhile give it a second outdated parent. Every
parent that the dentry has had since the check now counts. The run had no trace, so this cause is inferred. With a sleep of 30 ms added
before that reply, a test with `RenameLockHolder` failed 4 of 4 runs before the change and none after it. `DentryTableTest` keeps the rule.

Seed 9300066 got `EINVAL` for a valid rename. The lookup of the source is what prevents a false cycle, and an entry timeout omits it. Longer
timeouts made that likelier. A rename that continues with an outdated path now ends the timeouts above it, and none starts until the path is
confirmed. `CachedFormerAncestorCanBeMovedWhileTheRenameLockIsBusy` reproduces the symptom.

## Options that were weighed from the source and not built

| Option | Fault |
| --- | --- |
| Always an alias | Two processes in one directory get two inodes, and only one dentry can have the name |
| Rely on the kernel's retry after `ESTALE` | `open` retries once, however many components have moved |
| `notify_inval_entry` for the old name | Takes the old parent's lock exclusively, and moves nothing |
| Recognize a rename by `/proc/TID/syscall`, as 1e70493 did | Misses io_uring, and the locks of other threads |

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A held lookup leaves its directory open to other lookups | libfuse 3.14 drops `FUSE_PARALLEL_DIROPS`, so they share a mutex. `getcwd` gave `ENOENT` until the daemon set the flag itself |
| The daemon's lookup reports `ESTALE` when a lock is busy | The kernel repeats it first, and the daemon refused the repetition as a concurrent move. The blocking rename never ran: 40 moves beside saturated locks took about 100 s and some failed. They now take 4 s |
| The check of ancestors may give up, so that their partitions cannot block a relative path | The black-box test saw an old `getcwd` after an outage. The check now waits, as an absolute path would |
| A `GETATTR` under a lock always follows a `LOOKUP` | `may_o_create` comes first. Eight processes that moved each other's directories saw calls of 2.5 s |
| Names and parents can be read separately | The black-box test saw `getcwd` return the new parent with the old name. Each link is now confirmed |

## What the daemon cannot fix

- `getcwd` and `/proc/PID/fd` read only dentries, so they show the old path until some call reveals the move. The kernel calls
  `d_invalidate` directly after a failed revalidation, before its next upcall, so another thread can see `ENOENT` or the
  temporary name during that call.
- `d_invalidate` also calls `detach_mounts` for every mountpoint below the dentry. The only replies that avoid it are the old
  node, which is a wrong answer, and `EINTR` or `ENOMEM`, which fail the call. So a lookup of the old name detaches bind mounts
  inside a renamed directory.
- A caller outside the daemon's PID namespace has no thread id, so the guess above cannot be checked. Its `GETATTR` gets `ESTALE`
  after 500 ms of lock waits: an error and not a wrong parent.
