# Races between the kernel's inodes and other clients

Each fault below has a test that failed on commit 1e70493. Sources read: `fs/fuse/{dir,inode}.c` and `fs/namei.c` of
Linux 6.12 and nearby versions. The runs used Linux 7.3 on a loaded machine.

## A live directory is marked as deleted

`rmdir` and a replacing `rename` look up their victim, send the name, and on success set `S_DEAD` on the inode that they
looked up. If another client exchanged the names in between, every later create in the surviving directory got `ENOENT`.
`MountOperandRaceTest` failed in its first or second round.

| Option | Result |
| --- | --- |
| Remove the looked-up directory wherever it is now | Not built: it removes a name that the caller did not pass |
| The server refuses another object, and the daemon answers `ESTALE` | The kernel repeats a call once, so a second race would reach the application |
| The same, and the repetition looks up an alias and sends no condition (chosen) | The mark lands on an inode that nobody else has. 60 of 60 rounds pass under continuous exchanges |

Files get no condition: the kernel only lowers a link count that the next reply restores, and concurrent renames onto one
name must all succeed. The conditions are new fields of a command, so a leader clears them until feature version 3 is active.

## `link` fails while its source name is replaced

The first fix handled the `LINK` upcall. If the object has lost its last name, `ESTALE` makes the kernel look the name up
again. If the second object is also gone, and differs from the first, the caller passed a name and not a descriptor, so
the daemon links whatever has that name now.

The test still failed in its first round, and the guess that the fault was in that code was wrong: a trace of `/dev/fuse`
showed no `LINK` at all. The check for `fs.protected_hardlinks` sends a `GETATTR`, that reply had a link count of 0, and
`vfs_link` returned `ENOENT` by itself. `fstat` must still show 0, but it copies the reply and not the inode. So the
daemon invalidates the inode's attributes just before such a reply, and the kernel does not install it.

One case remains, as on a local file system: a rename or unlink on the same mount lowers the inode's count without any
attributes from the daemon, and `vfs_link` then fails without an upcall. On ext4, one process linked a name for 4 s
while another kept renaming new files onto it: 831 of 59,025 calls failed with `ENOENT`.

At first the daemon linked a replacement only if it had the permissions of the object that the kernel had checked, and gave `ENOENT`
otherwise. It now applies the rule of `fs.protected_hardlinks` to each replacement itself. `create_new_entry` turns a reply with
another file type into `EIO`, so that case gets `ESTALE` and creates nothing.

The daemon's repetition has no limit. Each round follows another client's completed rename, and a limit would bring back
the false `ENOENT`.

## The previous owner is admitted

`fuse_change_attributes` discards a reply if the inode's version rose after the request was sent, and `fuse_permission`
then checks the inode's old values. Another reply raises the version, and so does every `write`.

| `faccessat` in 8 threads during 600 changes of the owner | Wrong answers before | After |
| --- | --- | --- |
| Alone, two runs | 17 of 5,827; 2 of 5,560 | 0 |
| With a thread that writes the file | 2,507 of 4,974 | 0 |

| Option | Result |
| --- | --- |
| Order the replies per node | Not built. A caller installs its reply when it next runs, which may be after a later call has begun. It does nothing against writes |
| Invalidate the attributes before each reply | That raises the version, so the newer reply is discarded too |
| `ESTALE` | `fstat` is not repeated |
| Hold a reply that has new permissions until a thread of the daemon has installed them with `statx` (chosen) | Costs one comparison per reply, and a few upcalls per remote `chmod` or `chown` of a cached inode |

The thread reaches the inode by handle, or by path if the daemon lacks `CAP_DAC_READ_SEARCH`. It gives up after 200 ms of
waiting for a kernel lock, which the held caller may have. The first version then sent the reply anyway, and so admitted the previous
owner, as it did on a covered mount. Now the upcall fails with `ESTALE` after three attempts. By itself that would break every
later check of the inode after a lazy unmount and one remote `chmod`. But a caller reaches a mount only through its working directory,
root or a descriptor, and the thread can open those in `/proc`. Upcalls that no check follows (`read`, `stat` of a file) never fail.

Inferring from the order of upcalls that the kernel has installed a reply was not built: the daemon would have to track the progress of
every thread that it has answered, on the hot path.

At first a moved mount was unreachable too: with a writer, 2,519 of 5,052 answers were wrong. The thread now finds the mount by its
device number in `/proc/self/mountinfo`. The `statx` is repeated without a limit, because the kernel discards its reply
during a truncation, which may wait for servers.

## Clearing setuid undoes a `chmod`

The kernel clears setuid before a write by reading the mode and sending it back without the bit. The daemon repeated
that as root for callers other than the owner, but the owner's own request had the same race: the test ended with mode
0777 after a `chmod 0600` in its fifth round. `FUSE_HANDLE_KILLPRIV` stops the kernel from sending a mode. libfuse 3.14
does not send that flag, so the daemon adds it to the reply to `INIT`.

## Found by reading

- A rename whose lookup of the source was denied skipped the flush, and succeeded if the permission returned in time. It
  now returns the error.
- The daemon ended a blocked call only for a pending `SIGKILL`. The kernel converts a fatal signal to that only if it
  dumps no core and no other signal is pending. The daemon now computes it from the thread's signal masks.
- Chunk transfers treated a refused handshake like a stopped server, so `close` never returned after a revocation. They
  now ask the other servers, and fail if all refuse. That still waited for a server that was down, so one authenticated
  report of a revocation now suffices. Other refusals can be specific to one server, and must still come from all.

## A second refusal of one `rename`

A black-box run (seed 9300067) got `ESTALE` from a rename onto a directory that other clients removed once and replaced twice during
the call. The run had no trace. By reading, this order fits: the repetition's revalidation finds the name absent, which the daemon took
for the end of the call. Its lookup then finds a new directory, gets no alias, and is refused again. The first fix ended the
repetition only at a second absence. Reading found three more orders, which `OperandTrackerTest` covers. None was reproduced on a mount.

| Order | Effect | Fix |
| --- | --- | --- |
| The source or a path component is absent at its revalidation, and present at the next lookup | The target gets no alias, and can be refused again | A failed lookup, or one of the refused name, ends the repetition unless the next upcall repeats that lookup |
| The refused name has no dentry, and its only lookup finds it absent | A later `chdir` or `open` gets a private alias, which the path check skips | The same |
| Another thread attaches a node with an entry timeout after the alias | The removal has a condition again | No condition if the thread's last lookup returned the alias |

With `--kernel-cache attributes`, two system calls may have no `GETATTR` between them. The second order then remains possible if the
thread's next upcall is a lookup of the same name.
