# `linkat` of a descriptor linked another file

Found by two independent testers (models).

## Symptoms

- After one `link` had lost a race with a remote unlink, the thread's next `linkat` of a descriptor returned 0 and published the file that
  had replaced the descriptor's: 123 of 200 calls.
- `link` gave `ESTALE` while its source was replaced with files of other types: 258 of 850 calls. That was a documented limit.

## Cause

A `LINK` of a file without a name got `ESTALE`, and the daemon noted that the kernel would repeat it. If the repetition ended at its lookup,
the note stayed. The next `LINK` was taken for the repetition, which may link a replacement.

## Fix

The daemon reads `/proc/TID/syscall`. A `link`, or a `linkat` without flags, has a name as its source, so the replacement is linked at once and
no state is kept. With flags, the note is bound to a hash of the caller's registers. The first `GETATTR` of a call with other registers
discards it, and the replacement also needs a lookup after the refusal.

The same rule now covers a refused `rmdir` or `rename`. Its note could give a later call a private inode, whose `..` is never corrected.

The kernel refuses a `LINK` reply with another file type. Such a reply now carries a new alias of the old file. Nothing uses it, because
every name is looked up again. The loop in `link_replacement` has no bound, but repeats only after another client's replacement has succeeded.

A later tester (a model) found that `AT_SYMLINK_FOLLOW` could then link a symbolic link itself. Such a replacement gives `ESTALE` again.

## Tests

`LinkThatFollowsSymlinksNeverLinksOne`,
`LinkOfADescriptorAfterALostRaceLinksNoOtherFile`, `LinkSucceedsWhileItsSourceIsReplacedWithOtherFileTypes`.

## Cost

The upcalls of `open(O_PATH)` and `linkat` equal those of `link`. So a caller that `/proc` does not show (another PID namespace, io_uring)
gets `ESTALE` if its source is replaced twice during the call. `KnownIssueLinkRaceTest` expects that for such a caller,
and 180 of its 240 calls got it in one run.

## The daemon no longer links a replacement

A tester (a model) showed that the lookup of the replacement is itself wrong. The kernel had resolved the source's parent earlier. If another
client moved that parent and then replaced the source, `link` returned 0 for a file that never had the source path: 10 times in 10.

The rule is now that the daemon repeats a request only with the same object ids. A stale source gives `ESTALE`, and the kernel repeats both
walks once. That deleted `link_replacement`, the daemon's copy of each call's lookups, and the read of `/proc`. No other mutation looked a
name up again: the lookups that remain answer a `LOOKUP`, prefetch, or move dentries.

| Rejected | Reason |
| --- | --- |
| Link the old file although it has no name | A handle that was stale would work again |
| Confirm every component of both paths, then link the replacement | It copies the kernel's walk, with symbolic links, mounts and permissions, and needs a thread id |
| Delay the replacement while the kernel repeats the call | Every removal would have to check a new kind of lease, for a case that has a clear error |

The cost is `ESTALE` for every caller whose source is replaced twice during one call, as callers in another PID namespace already got.
Linux has the same race without the repetition: on ext4, with one process replacing the source, 59,663 of 126,649 calls gave `ENOENT`.
