# A complete mapped file was marked as incomplete after `umount -l`

Found by an independent tester (a model).

**Symptom.** A job opened and mapped a file after a lazy unmount, or its daemon was replaced after one. All bytes were stored, but a later `rename` gave `EIO`.

**Cause.** The job's last `close` ended the connection and aborted its `RELEASE`, so the daemon could not tell whether pages were discarded. It prevents that with
a clone of the mount, for which it needs a path.

**Fix.** Without a path, the daemon opens its [marker inodes](../sync.md#the-dirty-marker) through a descriptor, a working directory or a mapping in `/proc`. They keep the
connection until the last `RELEASE` of a writable file.

**Cost.** On such a mount, a writable `open` after 250 ms without one searches `/proc`.

**Test.** `MountWithoutPathTest`.
