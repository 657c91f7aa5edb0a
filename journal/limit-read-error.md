# `EIO` from a cached read while two mounts resize a file

Source: Debian's Linux 6.12.124.

**Case.** A direct write will raise `i_size` to its end, which lies beyond the end of the file because another mount has truncated it. After its reply, `fuse_direct_io` first
locks each page of its range. A `READ` of the last page holds one of them.

**Why that `READ` must fail.** The writer waits for the page, so waiting is a deadlock. After a padded reply, the writer can raise `i_size` before the reader reads it, which gives
zeros. No error makes `filemap_read` repeat a synchronous `READ`, and `fuse_dev_do_write` refuses the restart codes. A local `truncate` or `fallocate` has the same effect, because
the kernel accepts no smaller size until it returns.

**What is done.** The daemon keeps such a `READ` from being sent.

- If the truncation precedes an append, reads that reach the end wait in their `GETATTR`, where they lock no page. The append is answered once the admitted readers have finished.
- A direct write is answered only after the `READ`s of its range.
- The daemon holds the inode's lock until it has lowered `i_size`. Before, each append of a series started at the excessive size of the previous one.
- A `GETATTR` waits without a timeout for a starved caller that `/proc` shows. Before, it resized after 100 ms, and the `READ`s then waited for that caller.

**What remains.** A truncation during the local call, and a read that sends no `GETATTR`. The simulator, which preempts threads for up to 40 ms, had 65 such errors per million
cached reads before (8 in 300 seeds) and has 31 now (25 in 2,000 seeds).
