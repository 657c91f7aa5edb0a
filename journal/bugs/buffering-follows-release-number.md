# With a release number below 5.16, every `write` was a commit

Found by an independent tester (a model).

**Symptom.** With the release number of RHEL 9, 1 MiB in writes of 4 KiB took 263 requests instead of 5.

**Cause.** The [sync barrier](../sync.md) needs `FOPEN_NOFLUSH`, and the daemon asked `uname` for it. A backport of the `sync` of Linux 6.18 would likewise have got no sync device.

**Fix.** Both follow the FUSE minor version in the kernel's `INIT`: 35 and 45. No RHEL kernel was tested.
Where `sync` cannot wait, the option `buffer_without_sync` keeps the buffers. It is off by default, because `sync` then returns before the writes are stored.

**Tests.** `KernelWithAnOldReleaseNumberBuffersWrites`, `OptionBuffersWritesWithoutAMarkerAlsoInASuccessor`.
