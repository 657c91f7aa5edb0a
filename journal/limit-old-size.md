# Calls that stop at `i_size` can be neither right nor an error after a fault

Source: Debian's Linux 6.12.124.

**Case.** A file is open on mount B. Another client appends. B's process then calls one of these, and sees the old end of the file.

| Call | Kernel code that compares with `i_size` and returns |
| --- | --- |
| `copy_file_range` | `generic_copy_file_checks` |
| `FIONREAD` | `do_vfs_ioctl` |
| `sendfile` and `splice` through the page cache | `filemap_splice_read` |
| An asynchronous `O_DIRECT` read | `fuse_direct_IO` |

**Proof.** None of these sends an upcall before it returns, so the daemon can neither delay nor fail the call. The result is right only if `i_size` was raised before
the append returned. So each append would have to wait for every host that has the file open. If such a host is cut off or its daemon is stopped, there are two choices:

- The append waits without limit. One idle reader then stops a log.
- The append proceeds after a timeout. The call on that host is then wrong as before, because its kernel answers without the daemon, and `i_size` has no expiry.

A size that is always too large does not help: `FIONREAD` and `lseek` would return it, and cached reads would return padding.

The same holds for one local case. A caller in another PID namespace can apply an old `chmod` or `link` reply late. The daemon normally waits for that by
[taking the inode's lock](kernel-rules.md), but gives up after 100 ms in a `stat`, whose own caller may hold the lock, and cannot take it in a covered mount.
`i_size` can then return to the old value until the resize is repeated. No page beyond that size is cached meanwhile, so no byte is lost.

fanotify gives some of these calls an event, but [not a right result](bugs/calls-stop-at-old-size.md#rejected).

**What is done.** An append waits for each such host, for at most 3 s ([size watches](bugs/calls-stop-at-old-size.md)). After a timeout or a change of the leader, the host's next poll updates the size.

**Tests.** `CallsWithoutAnUpcallStopAtAnOldSize`, `AsyncReadEndsBeforeARemoteAppend`, `DelayedCallerOfUtimensatRestoresAnOldSizeInACoveredMount`.
