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

The three tests in `tests/cluster/mount/names/race_test.cpp` that race claims and exchanges have 200 rounds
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
a lookup does not carry the flags. An alias is another node id for the object. The kernel sees two
inodes and sends the `RENAME`, and the server decides by name. It costs no request, also covers hard
links, and if it were ever given to another call it would still name the right object.

### Recognizing the target's lookup

A `LOOKUP` does not say that it is a rename's. The first version looked for two lookups of one thread
without a `GETATTR` between them. Callers outside the daemon's PID namespace all have thread id 0, so
[that failed](bugs/summary-mount.md), and cached attributes would have broken it too. These replacements were
weighed from the source, and only the last was built:

| Option | Fault |
| --- | --- |
| Hold the reply until `notify_inval_entry` has taken the old directory's lock | An ordinary lookup holds that lock shared, so a move within one directory deadlocks |
| Run that notification periodically, to prove that no rename is in progress | A daemon that is killed while its thread waits for the lock never exits |
| `ESTALE` for a new name | A revalidation cannot be told from a fresh lookup, and `open` retries once however many components have moved |
| An alias for one lookup, or for some seconds | `getcwd` fails in a directory whose alias is replaced, and a time limit assumes that no thread stalls |
| A node per name, for all callers | Sound. But hard links and remote renames split shared mappings, FIFOs and working directories, and an `ObjectId` leaves one spare bit, so further aliases cannot be in a portable file handle |
| A node per name only where the caller is unknown (chosen) | Those faults remain for such callers |

`NodeTable` pins a node to the entry under which an unknown caller got it, until `FORGET` or a local
rename or unlink of that entry. Those hold the directory's lock, so no rename from it is in progress.
Every other entry of the object gets an alias. The rule uses no thread id, `GETATTR` or clock.

A thread id only makes the pin shorter: it covers that thread's next lookup of another name, and a
`GETATTR` ends it sooner. Without `GETATTR`s the result stays right, but two consecutive calls on two
names of one object give the second a needless alias. An entry with a timeout must be pinned for every
caller, because the kernel can use it as a rename's source without a lookup.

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
needs Linux 6.6. Large files changed this choice: see [client-io.md](client-io.md).

`O_RDWR` descriptors then used the page cache, but `fcntl` can make one append, and the mode is fixed at
the open. They now use direct I/O where the kernel has the flag. Three runs of 5,000 calls of 4 KiB on one
`O_RDWR` descriptor, with the servers' data in memory and a load average of 90:

| | `write` | Random `pread` of the bytes just written |
| --- | --- | --- |
| Page cache | 31 to 85 µs | 2 to 3 µs |
| Direct I/O (chosen) | 46 to 94 µs | 1,009 to 1,371 µs |

The reads are slow because the daemon caches only what it prefetches. Keeping the page cache and joining
the fragments of an append was not built: a fragment that ends at a page boundary may be a whole `write`,
so the daemon would have to acknowledge it and guess when to store it.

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
