# A daemon stopped as crashed during an unmount

**Found by** the tests on Linux 6.1: `UnmountStoresTheWriteBackOfAnUnmappedFile` failed in 1 of 6 runs.

**Symptom.** At an unmount the daemon logged `reading /dev/fuse: Software caused connection abort`, and exited with status 1. It skipped its orderly shutdown, in which it stores what it still buffers.

**Cause.** `fuse_dev_do_read` gives `ECONNABORTED` instead of `ENODEV` if the connection ends just after it has dequeued a request, also without `FUSE_ABORT_ERROR`. The daemon took that for a fatal error.

**Fix.** It reads again, and gets `ENODEV`. The other readers of the device already ignored that error.

**Test.** `DaemonStopsNormallyIfTheUnmountAbortsItsRead` injects the error.
