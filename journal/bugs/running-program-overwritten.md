# A program that ran on another mount executed the bytes that replaced it

Found by an independent tester (a model).

**Cause.** The kernel counts executions in its own inode, so `ETXTBSY` stops no writer on another mount. The program's next page faults read the new bytes.

**Rejected: a lock.** The daemon holds a shared lock from the `OPEN` of `execve` to its `RELEASE`, and each `open` for writing tests it. This was
emulated with `flock` around the program, with three local servers on a loaded machine:

- Running `true` took 8.1 instead of 3.0 ms (medians of 200), because each start needs a commit.
- After its mount was killed, the lock of a program remained for 17 s.
- It does not give the guarantee. A program keeps running from cached pages while its mount is cut off and its lock expires.

**Fix.** The inode records the content version at `execve`. Once the file has another, each `READ` for its pages fails, which gives `SIGBUS` and a line in the log.
Failing only the program's own `READ`s would not do: it would map the pages that another reader has filled, without an upcall. Other callers therefore get a new inode from their lookup.

**Cost.** Each page-filling `READ` of a program also reads its attributes, which are normally cached. Shared libraries are not covered, as on a local file system.

**A second fix.** `SIGBUS` still ended a job that a local file system protects, and a remote truncation even dropped the program's private pages. The daemon now reads each program into memory at its start, and serves
the `READ`s of its descriptor from that copy. An overwritten program's inode keeps its size. This also holds on a mount that is cut off, which a lock could not give.
It costs one read of the file per version, and memory for the running programs and for 256 MiB of recent ones. The first fix remains for a larger program, for a change during the copy, and after a takeover that follows the change.

**Test.** `MountRunningProgramTest`.

The copies at first had no total limit. An independent tester (a model) took the daemon to 1.8 GB with seven programs, and measured 1 s instead of 23 ms for the first start of one of 200 MiB.
They now have 1 GiB in all (`ProgramBeyondTheMemoryForCopiesGetsNoNewBytes`).
