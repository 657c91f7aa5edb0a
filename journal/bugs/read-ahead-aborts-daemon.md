# `posix_fadvise` aborted the daemon

Found by an independent tester (a model).

**Symptom.** Any user could abort the daemon with `POSIX_FADV_WILLNEED` on a write-only descriptor.

**Cause.** The page cache did not track such descriptors, and looked their file up without a check.

**Fix.** Every descriptor is tracked. The remaining unchecked lookups are by a descriptor or its node, which the kernel
keeps until its last upcall is answered.

**Test.** `ReadAheadOnAWriteOnlyDescriptorIsServed`.

**Cost.** Not measured: one record per open file.
