# Wrong answers about names that remain

Independent testers (models) reproduced each. `KnownIssueNameTest` and `KnownIssuePidNamespaceTest` show them, unless a row names another test.
The `fuse_` functions were read in mainline Linux at commit b2128290c299, and the others in Linux 6.12.

| Symptom | Why it remains |
| --- | --- |
| `getcwd` gives the old path after a remote move | It reads dentries and sends no upcall. [Polling](unbounded-kernel-state.md) limits the time |
| A lookup of the old name detaches the mounts inside | [The attempt](detached-submounts.md) gave false errors. Polling limits the time for mounts in the daemon's namespace |
| A directory in use gets a second inode, and `getcwd` fails in the first | The caller holds the lock that the move needs. With the first inode as the reply, `__d_unalias` gives `ESTALE` whenever another rename runs |
| The handle of a ninth such inode is stale elsewhere | A handle's lookup carries only the node id, which has 7 spare bits. Released mounts define their meaning |
| A removed file's handle opens with `O_PATH` | The kernel finds the cached inode without an upcall, and `O_PATH` checks no permission |
| `link` of a replaced name gives `ENOENT` if a local `unlink` meanwhile removes the old file's last name | The link count is then truly 0, as in the same race on a local file system. Keeping it above 0 would hide deletions from `inotify` |
| `link` repeats without a limit while its source is replaced (no test) | Each repetition needs another client's completed rename. A limit would turn the delay into a false `ESTALE` |
| After a remote `chown`, the new owner's `fchmod`, `fchown` or `futimens` gives `EPERM` | `fuse_do_setattr` calls `setattr_prepare` with the cached owner and sends no `GETATTR`. It skips that check only without `default_permissions`, and `..` would then lose the `GETATTR` that corrects it. Polling limits the time |
| Locks on directories and FIFOs exclude one mount (see the lock tests) | `fuse_dir_operations` has neither `lock` nor `flock`, and a FIFO has the operations of a pipe. The daemon gets no upcall that it could refuse |

## Other PID namespaces

`fuse_fill_creds` sends the thread id 0 for a caller outside the PID namespace of the mount.

| Symptom | Why it remains |
| --- | --- |
| `link` gives `ESTALE` if its source is replaced twice (`KnownIssueLinkRaceTest`) | The source may be a descriptor, whose replacement [must not be linked](link-wrong-file.md) |
| A call gives `ESTALE` if its directory moves twice (`KnownIssueMovingDirectoryTest`), or if the rename lock stays taken | The caller may hold the lock that the move needs, and may follow `..`. The kernel repeats a call only once |
| SIGKILL does not end a blocked call | `FUSE_INTERRUPT` does not name the signal. Ending the call for any signal would give `EINTR` for a mutation that may still apply. `FUSE_NOTIFY_RESEND` does not help: `request_wait_answer` dequeues a killed caller's request only once, and then waits uninterruptibly |
