# The close of a descriptor without writes blocked in an outage

A lead of an independent tester (a model).

**Symptom.** A child could not close an inherited descriptor while another descriptor of the file had buffered writes.

**Cause.** The 2 s limit applied only if some other process had written through the same descriptor.

**Fix.** It also applies if nobody has.

**Test.** `CloseOfADescriptorWithoutWritesReturnsInAnOutage`.

**Cost.** None: the writer's own `close` still waits.

**What remains.** A child's `close` was also seen to wait behind its parent's synchronous `write`. In Linux 6.1 and 6.12, `fuse_flush` takes the inode's lock before it sends the `FLUSH`, and the `write` holds that lock until its reply.
Only `FOPEN_NOFLUSH` skips it, and then `close` would neither store writes nor release locks. On Linux 7.3 the `close` returned in an outage with `O_DSYNC` and with `O_APPEND`.
