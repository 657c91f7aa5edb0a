# Locks and stores that the kernel does not report

## Problem

Locks on directories and FIFOs, and mutexes in shared mappings, exclude only the processes of one mount. A store of the value that a mapping already
shows is not written. Each should be right, or fail with an error. This file shows why a FUSE daemon can do neither, except for programs that it recognizes.

A daemon can delay or fail only a call that sends an upcall. If a harmful execution and a correct one send the same upcalls, it must fail both or neither.

## Directories and FIFOs

In Linux 6.12, `flock` and `fcntl` call a file system only through the `flock` and `lock` members of its `file_operations`, and otherwise lock in the local inode.
`fuse_dir_operations` in `fs/fuse/dir.c` has neither member. `fs/fuse/inode.c` gives a FIFO the kernel's own operations through `init_special_inode`, so not even its `open` is reported.
With the daemon stopped by SIGSTOP, both calls succeeded on an open directory and on an open FIFO.

| Option | Why it fails |
| --- | --- |
| Refuse or serialize `OPENDIR` across mounts | `flock DIR` and `ls DIR` send the same one. A wait is not only slow: a process may keep a directory open until a process on another mount has listed it |
| Poll `/proc/locks` | It shows a lock after its holder has entered the critical section, and misses short ones |
| Search `/proc/locks` before each mutation, and take the lock on the servers then | The holder has already read, and its critical section may change nothing on this mount |
| A seccomp filter or a security module | Must be installed in each caller or in the kernel, outside a file system |

## Mutexes in mappings

FUSE reports neither `mmap` nor a store. It reports the first read of a page, and later its write-back. With the daemon stopped, stores to a resident page completed.
A mutex that is locked and unlocked leaves the page as it was, so the write-back is that of an unmodified page.

Two mounts that each take the mutex thus send the upcalls of two mounts that only read the file through `O_RDWR` descriptors, or write disjoint records of it. Those are correct today.

| Option | Why it fails |
| --- | --- |
| Admit one mount at a time to the pages of a writable file | Fails those correct programs, such as ranks that fill one output |
| Move a page between mounts at each fault | Nothing tells when a page is needed again without evicting it, and an eviction discards [direct I/O](bugs/unlock-corrupts-detached-job.md) into it. A futex wait would also miss its remote wakeup |
| Refuse `MAP_SHARED` with direct descriptors | The mode is fixed at `open`, before the intent is known, and read-only mappings get `ENODEV` too |
| Lend the pages to one mount at a time, in slices of time | This keeps the disjoint writers correct, and makes atomic instructions exclude each other. But a thread that finds the mutex taken sleeps in its own kernel, which the unlock on another host never wakes. Each handover is also an eviction, with the loss above |
| Fail a write-back that conflicts with another mount's | The mutex leaves no difference, and both critical sections have ended by then |

## Stores of the value already shown

A write-back has a whole page and no record of the stored bytes. Storing `x` over `x` and `z` beside it gives the same page as storing only `z`.
Writing the whole page would be right for the first execution, and erase another mount's write in the second. An error would fail the second, which is correct.

## What is an error

SQLite and LMDB take an `fcntl` lock on a fixed byte before they use their mappings. That is an upcall, so a second mount is refused
([SQLite](bugs/wal-index-loses-stores.md), [LMDB](bugs/lmdb-on-two-mounts.md)).
