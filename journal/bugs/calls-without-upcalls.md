# Some calls used an old size

Found by a review, and extended by an independent tester (a model).

**Symptom.** `RWF_APPEND` overwrote another mount's append, or left zeros under a lock, and `RWF_NOAPPEND` was ignored.
`sendfile`, `splice`, `copy_file_range`, `FIONREAD` and AIO reads end early on an open descriptor.

**Cause.** A `WRITE` omits the flags of its call. The other calls use the kernel's size without an upcall.

**Fix.** The daemon reads the flags of `pwritev2` from `/proc`. A lock also lowers the size, and a direct `read` beyond
it raises it. The requests of `io_submit` are read from the caller's memory.

io_uring leaves no reliable record, so its write at the kernel's end of the file may be an append or not. It is stored at
once, if the file has not changed. If another client has data there, it fails with `EAGAIN` after the size is raised, and
its repetition is right in either case. It also fails if another client has truncated the file.
The same rule for callers that `/proc` does not show was rejected:
each of their extending writes would be synchronous, and two hosts that run `echo >f` would get errors.

A tester lost appends when a `stat` raised the size before the `WRITE` arrived. So a size that another thread has replaced
within 2 s counts as the end too, unless a write, a lock or the descriptor's `open` has followed. The condition
needs feature version 3, which the mounts of a new cluster lack for a moment. That failed 12 of 48 runs of the test until it waited.

The first version omitted the condition after 7 conflicts, so that writers of other parts would not starve it. A second tester lost
appends that way. With feature version 4 the condition is the size. With version 3, the write gives `EAGAIN` after 64 conflicts.
These rules also refuse plain overwrites (`KnownIssueAsyncCallTest`), and let an append land in the hole of a remote `truncate`
(`KnownIssueIoUringAppendTest`). Reading the flags from the caller's submission ring was [tried and reverted](read-into-mapping.md):
a completed append to another file made plain writes fail.

The daemon also polls the sizes of open files, in one batch per partition, which bounds the early ends. The first version
omitted unlinked files, which are now queried singly, and mapped ones, for which the poll now evicts only the padded last page.
The next `stat` evicts the others. Without that, a tester's reader kept the old bytes of a rewritten file (`StatEvictsTheMappedPagesThatAPollHasKept`).

**Open.** Removing the early ends would need every append to wait until each mount with the file open has raised its size, which
a stopped daemon cannot do: `generic_copy_file_checks`, `fuse_direct_IO`, `filemap_splice_read` and `FIONREAD` read `i_size`, which has no
expiry. A recall cannot carry the size either. It precedes the commit, and a size that is raised before that would expose zeros.

For a caller that `/proc` does not show, `RWF_APPEND` cannot be detected: `fuse_write_flags` adds only the flags of synchronous writes,
so its `WRITE` equals that of a plain write at the kernel's size.

Locks on directories and stores of an unchanged value [send nothing
either](../kernel-page-cache.md#calls-on-which-the-daemon-cannot-act).

**Test.** `AppendFlagKeepsARemoteAppend`, `NoAppendFlagOverwrites`, `LockLowersTheSizeAfterARemoteTruncation`,
`DirectReadRaisesTheSize`, `MountAsyncCallTest`, and `KnownIssueMountDataTest` for what is open.

**Cost.** Writes of 4 KiB are [about 10% slower](../inode-sizes.md#cost). On a loaded machine, a tester measured 171 to 361
extending io_uring writes/s, against 5,400 to 6,500 before. Each AIO upcall reads its whole batch, and a mount with open files sends up to one query
per partition and second. With 50,000 open files, a tester measured 2.5 MB/s and 0.1 cores in all, and 0.3 MB/s after a minute.
