# Some calls used an old size, and `syncfs` stores nothing

Found by a review, and extended by an independent tester (a model).

**Symptom.** `RWF_APPEND` overwrote another mount's append, or left zeros under a lock, and `RWF_NOAPPEND` was ignored.
`sendfile`, `splice`, `copy_file_range`, `FIONREAD` and AIO reads end early on an open descriptor.

**Cause.** A `WRITE` omits the flags of its call. The other calls use the kernel's size without an upcall.

**Fix.** The daemon reads the flags of `pwritev2` from `/proc`. A lock also lowers the size, and a direct `read` beyond
it raises it.

**Open.** The early ends would need every append to wait until each mount with the file open has raised its size, which
a stopped daemon cannot do. `syncfs` sends no upcall, so only storing each write before it returns makes it true.
Measured with `O_DSYNC`, that gave 2 instead of 139 to 150 MB/s for writes of 4 KiB, and 40 instead of about 240 MB/s
for 1 MiB, so it was rejected. Locks on directories and stores of an unchanged value [send nothing
either](kernel-page-cache.md#calls-on-which-the-daemon-cannot-act). `ETXTBSY` across mounts and a refusal of LMDB were
not attempted.

**Test.** `AppendFlagKeepsARemoteAppend`, `NoAppendFlagOverwrites`, `LockLowersTheSizeAfterARemoteTruncation`,
`DirectReadRaisesTheSize`, and `KnownIssueMountDataTest` for what is open.

**Cost.** Writes of 4 KiB are [about 10% slower](inode-sizes.md#cost).
