# A program that runs on another mount can be overwritten

Found by an independent tester (a model). Open.

**Symptom.** An `open` for writing succeeds where a local file system gives `ETXTBSY`.

**Cause.** The kernel counts executions in its own inode. Only the `OPEN` of `execve` and a later `RELEASE` reach the daemon.

**Rejected design.** The daemon holds a shared lock between those upcalls, and each `open` of an executable for writing tests it. This was
emulated with `flock` around the program, with three local servers on a loaded machine, and not built:

- Running `true` took 8.1 instead of 3.0 ms (medians of 200), because each start needs a commit.
- After its mount was killed, the lock of a program remained for 17 s.
- It does not give the guarantee. A program keeps running from cached pages while its mount is cut off and its lock expires.

**Not built: an error for the program.** Its mount could fail the page reads of a changed file, which gives `SIGBUS`. The program would still be lost, also after
a rewrite with equal bytes. It would still run new bytes that another reader has put into the inode's page cache, because that fault sends no upcall.

**Test.** `KnownIssueMountDataTest.ProgramOfAnotherMountCanBeOpenedForWriting`.
