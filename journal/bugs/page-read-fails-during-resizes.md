# A page read fails while two mounts resize a file

Found by a stress test and an independent tester (a model). Open.

**Symptom.** A cached `read` gives `EIO`, or a call with a mapped buffer gives `EFAULT`. No stored byte is damaged.

**Cause.** A local `truncate` or `fallocate` has its reply, and waits for a page that a `READ` has locked. Another mount has shortened the
file since, so the kernel's size covers bytes that no longer exist. `FUSE_I_SIZE_UNSTABLE` is set until the local call returns, and makes the
kernel ignore the size of a `GETATTR`, a `LOOKUP` and a short `READ`. No notification lowers a size.

These are the daemon's options for that `READ`:

| Option | Effect |
| --- | --- |
| Wait for the smaller size | [Deadlock](../inode-sizes.md#what-went-wrong), as in the first version |
| Reply with the bytes that exist | The kernel pads the page, and `read` returns zeros that the file never had |
| Reply with the bytes as of the local resize | Not built. Servers keep no old versions, so each resize would have to return the content of every page that can be locked |
| Fail it (chosen) | An error, and a repeated call succeeds |

A page fault gets the padded page, because zeros after the end are right for a mapping. `EFAULT` remains for calls that are not listed as
reading pages only through faults: the `READ` does not say which kind it is.

**Test.** `KnownIssueMountDataTest.PageReadFailsWhileTwoMountsResizeTheFile`.
