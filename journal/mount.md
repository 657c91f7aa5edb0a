# The mount: what the kernel decides without asking

With all timeouts at zero, the kernel still answers some calls from its own state. Each section
below is one such case. Sources read: `fs/fuse/{dev,file,inode}.c`, `fs/namei.c`, `fs/dcache.c` and
`fs/exportfs/expfs.c` of Linux 6.1, `fs/fuse/dir.c` of a later version, and `lib/fuse_lowlevel.c` and
`lib/mount.c` of libfuse 3.14. Experiments ran on Linux 7.3 with three local servers, on a 32-core
machine with a load average near 60. The rejected variants were edits of a few lines to the commit
that added the mount tests.

## Two mounts both win one rename

`rename` looks up the source, then the target, and returns 0 without an upcall if both are the same
inode. If another client performs the same rename between the lookups, both succeed. Pipelines claim
jobs this way. An exchange is lost in the same manner.

The three tests in `tests/cluster/mount_race_test.cpp` that race claims and exchanges have 200 rounds
each. Each ran three times per variant:

| Reply to the target's lookup | Runs that failed | First bad round |
| --- | --- | --- |
| The true node id | 9 of 9 | 1 to 31 |
| `ESTALE` once | 9 of 9 | 2 to 128 |
| `ESTALE` until the system call restarts | 0 of 9 | |
| An alias node id (chosen) | no failure in any run | |

The plan was `ESTALE` once. It fails when the target name is in the dentry cache: revalidation turns
any error into "invalid" and looks the name up again at once, and that second lookup succeeds.

Repeating `ESTALE` passes, but the kernel restarts a call only once, so by its source a second
collision reaches the application. Replying `ENOENT` was not built: it is wrong for an exchange, and
a lookup does not carry the flags. The alias is the object id with bit 63 set. The kernel sees two
inodes and sends the `RENAME`, and the server decides by name. It costs no request, also covers hard
links, and if it were ever given to another call it would still name the right object.

The daemon recognizes the target's lookup because no `GETATTR` from that thread precedes it. That
holds only with `default_permissions` and uncached attributes. Any caching must find another signal;
the three tests show whether it has.

## Who checks permissions

Servers check every request. The question was whether the kernel should too.

| | Median `stat` at depth 10, three runs of 200 | Permission tests |
| --- | --- | --- |
| Servers only | 1.66 to 1.99 ms | `d/..` succeeds without search permission on `d` |
| `default_permissions` too (chosen) | 2.54 to 2.99 ms | pass |

By the source, without the option the kernel's permission hook also allows every check that does not
end in an upcall, such as the one behind `fs.protected_hardlinks`. And a lookup that the server
refuses invalidates the cached entry for all users. The price is one `GETATTR` per path component.

## Page cache or direct I/O

With the page cache, dropped at each open, two tests failed. Appends from two mounts were torn,
because the kernel splits a cached write at a page boundary. An open reader kept old bytes after an
overwrite that left size and modification time equal. With direct I/O each read and write is one
request and both pass. The price is that `MAP_SHARED` fails: the flag that allows it with direct I/O
is not in libfuse 3.14. Large files changed this choice: see [client-io.md](client-io.md).

## A handle of a deleted file

`open_by_handle_at` sends no lookup if the inode is cached, so it opened a file that another mount had
deleted (3 of 3 rounds). Refusing every orphan would break a reader of a name that is constantly
replaced, whose open can follow its lookup by one rename. The kernel repeats both kinds of open once
after `ESTALE`, and only the open by path repeats a lookup. So the daemon refuses an orphan first, and
accepts it if the same thread has looked it up since.

## Listings

The kernel asks for a buffer of entries at a time and ends with a call that must return none. One
request per call could show both names of a rename even in a small directory. Each open directory
therefore keeps one page of 4,096 entries and answers from it.

## Interrupts

The kernel sends one `INTERRUPT` for any signal, without its number, and then waits unkillably.
Answering `EINTR` would tell a surviving process that a mutation failed when it may yet commit.
After an interrupt the daemon polls the thread's pending signals in `/proc`, and gives up only for
`SIGKILL`, which is how the kernel marks every thread of a dying process.

## A wrong guess in the library

To let a blocked mutation outlast the servers' time horizon, the client first cut its wait into 30 s
slices and took a new stamp after each slice in which no server had executed it. A simulated outage
showed a slice ending with an attempt in flight, whose reply was then discarded. The horizon is an
hour, so the loop was removed and a mutation keeps one stamp.
