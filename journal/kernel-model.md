# A model of the Linux FUSE client in the simulator

## Problem

The mount's wrong answers came from races between the daemon and the kernel's cache. Real mounts show such a race once in hundreds of truncations, on one
kernel version, and cannot replay it. The simulator ran none of that code.

## Options

| Option | Result |
| --- | --- |
| Stress tests on real mounts only | Kept, but they need seconds per attempt and cover one kernel |
| A real kernel under QEMU | Kept for the contract tests and the main mount tests. On a loaded machine a mount test took 13 to 43 s instead of 1 to 8 s, and no run can be replayed |
| A model behind `vfs::Kernel`, with the production rules | Chosen. A seed takes about 0.3 s of CPU time, and replays |

Each function of the model names the kernel function that it stands for, and `tests/kernel_contract` checks the behaviors on a real kernel. Pages have 64 bytes,
so every file stays inline, and the checker can keep the whole content after each change. Changes of one file do not overlap, which makes their order certain.

The model omits pages that a pipe keeps, aliases of an inode, unreachable inodes, and upcalls that overtake the kernel's background queue.

## What the seeds found

All 60 first seeds failed.

| Symptom | Cause | Repair |
| --- | --- | --- |
| A `link` or `rename` of a mapped file hung, or revoked a live writer | The write barrier called `fsync`, which needs the inode lock that the caller holds | [Below](#write-back-under-a-rename) |
| `EIO` from a cached read | The `READ` waited for proof that an earlier reply was applied, the next `LINK` held the lock, and its barrier waited for that page | A `LINK` is the proof as soon as it arrives |
| The same | An `lseek` held the lock while its `GETATTR` evicted that page | That wait has a timeout while a reply is unconfirmed |
| The same | The caller of a `SETATTR` had set `i_size`, and waited for that page | A wait for a page proves that it has set the size |
| Zeros before Linux 6.6 | An `O_DIRECT` extension through a cached descriptor did not wait for the readers of the page that the kernel had evicted | It waits, and `READ`s get no padding meanwhile |
| Zeros | A second growth found no readers while the first was waiting for them | Readers stay recorded until the wait ends |
| Zeros for a reader in another PID namespace | An overwrite or a hole evicted the padded page by force, which hid its reader from the next growth | Such evictions first wait for the references |
| An unidentified `RWF_APPEND` silently overwrote another host's record | A refused call cleared the replaced sizes while the daemon was still raising `i_size`, and the next call read the old one | A size counts as replaced only when its resize has ended |
| An asynchronous append left zeros | A truncation between two queries made its range look like a hole | A third query confirms the size |
| Zeros after a local extension | The padding hid another host's bytes, and the page counted as modified, so only the kernel evicted it, after it had raised `i_size` | The eviction is attempted for 100 ms. A page that really is modified remains a limit, which the checker does not accept |
| `SIGBUS` after `fsync` | A cached read at the end sends no `READ`, so the descriptor did not count as a reader | Its `GETATTR` counts |

Rarer failures have [their own entry](bugs/rare-mount-seeds.md). Several failures were mistakes of the checker: it trusted an `fsync` after another had reported the loss, expected a barrier from a truncation that rule K8
makes a no-op, and expected the current size from a cached read that sends no upcall. That last expectation was right, and [is back](size-leases.md). The model also reused one daemon thread for evictions and system calls, which the mount never does.
With 4 requests per connection, long polls and lock waits displaced lease renewals, so this workload keeps the default limit.

## Write-back under a rename

A barrier must know that every earlier store has reached the daemon. Before Linux 6.16, `sync_file_range` and an eviction return while `WRITE`s are still queued
behind another thread's `fsync`, `close` or truncation.

| Option | Why not |
| --- | --- |
| Skip `fsync` if a `RENAME` holds that inode's lock | A `RENAME` has names, not nodes. For an unidentified caller the operands are a guess |
| Evict after `fsync` has made no progress for 50 ms | Built first. It delays each such rename, and misses a page that another thread has cleaned but not yet sent |
| An `O_DIRECT` read into a null buffer | Chosen |

That read waits for the write-backs of its range, takes the inode lock only if one is unanswered, and then fails with `EFAULT` without a `READ`. An attempt that blocks is repeated.
If a further `WRITE` arrives instead, the kernel has sent its whole queue, which ends the wait under continuous stores.

## What the checkers accept

| Case | Why no rule can prevent it |
| --- | --- |
| Padding, if an unidentified reader had a reference to a page that a truncation dropped, and the file then grew | [Proof](limit-cached-zeros.md) |
| `EIO` from a cached read or a page fault, if another host has truncated the file | [Proof](limit-read-error.md) |
| The refusal of a rerun on a host that was silent for 10 s since its own last open of the file | [Failure marks](../docs/writers.md#failure-marks) |

Zeros after a truncation on the reader's own mount were accepted until [the daemon detached that page](bugs/truncation-zeroes-page-of-reader.md). `EIO` was accepted after any truncation, also from direct reads, and the refusal after any earlier silence.

## Open

- On Debian's Linux 6.1 with `preempt=full`, `MappedStoresAreVisibleAfterMsyncRenameAndMunmap` with 8 MiB failed at its last step: another mount read old bytes just after `munmap`.
  `munmap` [does not wait](limit-munmap.md) for its `WRITE`s before Linux 6.16. The steps after `msync` and `rename` passed. It was not run at 42d504e.
