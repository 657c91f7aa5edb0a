# A page fault in an unlinked, remotely truncated file gives `SIGBUS` (open)

Found by an independent tester (a model). No release has it.

**Symptom.** A process mapped a file and closed its descriptor, on a mount whose daemon lacked `CAP_DAC_READ_SEARCH`. Another mount unlinked and truncated the file.
A load of its last byte gave `SIGBUS` in 10 of 10 runs. In another PID namespace, a linked file gave it in 2 of 9 runs of appends and truncations.

**Cause.** Read from the code: `InodeControl::lower_size` has no handle, path or descriptor for the inode, so `read_pages` fails.

**Fix.** None was tried.

**Test.** `KnownIssueMountDataTest.PageFaultInAnUnlinkedFileFailsWithoutCapDacReadSearch`.
