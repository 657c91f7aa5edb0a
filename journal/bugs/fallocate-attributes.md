# `fallocate` with `FALLOC_FL_KEEP_SIZE` changed no attribute

Found by an independent tester (a model). The modification time stayed, and so did setuid and setgid in a non-owner's call.

**Cause.** No space is reserved, so the daemon sent no request.

**Fix.** It extends the file to a size of 0, which changes only those attributes.

**Open.** Root's call clears setuid through a descriptor that another user opened before the bit was set. The daemon sends the opener's credentials,
because root may have no access under a key that squashes it. No fix was tried.

**Test.** `MountFallocateTest`, and `KnownIssueFallocateTest` for what is open.

**Cost.** Each such call stores the file's buffered writes and makes one commit, like the other modes. An independent tester (a model) measured
8.8 to 11.2 s instead of 0.15 to 0.25 s for 2,000 writes of 4 KiB with a call before each, and no difference with one call per file.
