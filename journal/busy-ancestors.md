# Paths through a directory that keeps changing

Servers grant a changing directory's permissions, but not its times and size. The kernel sends the same `GETATTR` for the permission
check of a path walk as for `stat`: `fuse_perm_getattr` and `fuse_getattr` both call `fuse_do_getattr`, with no mask. So every path
through such a directory would reach its leader.

| Option | Result |
| --- | --- |
| Share one request among the callers that arrived before it was sent | Built. A mount has one request per directory in flight |
| Read the system call's number from `/proc/TID/syscall` | Built. It settles `open`, `rename` and other calls that return no attributes |
| For `stat`, read its path from `/proc/TID/mem` | Built, because `stat` is the commonest call |
| Look for `fuse_permission` in `/proc/TID/stack` | Built, and tried before the path. It needs root, but no second thread, and also settles relative paths and containers |
| Invalidate only the times, with `notify_inval_entry` on a child | Not built. It takes the directory's lock, and needs attribute timeouts |
| A relay server that combines the mounts' requests | Not built. Each call would still wait for a round trip |

In `PathsThroughAChangingAncestor`, 100 changes of an ancestor and 1,000 calls through it cost 1,245 requests with sharing alone, and
127 with `/proc`. Of those, 100 are the changes.

Without the stack, a `stat` may get old times for a directory only if its path is that directory's absolute path followed by ordinary names. Whatever could
lead such a path back to the directory makes the daemon ask the server:

- `.` or `..`.
- A symbolic link. The daemon sees its `READLINK`, so the kernel must not cache links.
- A mount inside the mount, another root or another mount namespace.
- An unlisted call, such as `io_uring_enter`, or an unreadable `/proc`.
- An io_uring worker. `/proc` shows the call that its creator was in, and a program counter of 0.

`EveryStatOfAChangingDirectoryIsCurrent` tries the first two and a descriptor, and fails if the check is removed.

The old times were discarded after 250 ms. Requests for attributes and lookups of directories were then 30% of a mount's queries in `mix`. They are
now refreshed in the background, once a second.

The path is read on another thread. That takes the caller's `mmap_lock`, which a page fault on this mount may hold while it waits for the
event loop. Reading the call's number takes only the lock of `execve`, which no process holds while one of its threads walks a path.
