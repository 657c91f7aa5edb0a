# A deleted file's handle opened after a write-back

**Found by** an independent tester (a model).

**Symptom.** A mapped file was renamed, closed and unlinked. Its handle opened for another 500 ms.

**Cause.** A deleted file opens on a mount that has it open. The daemon keeps a descriptor of its own for 500 ms after a write-back, and counted that.

**Fix.** Only callers' descriptors count.

The handle of a freed object of a removed sealed tree opened too, because its grant is never recalled. Only the mount of a sealed tree now has such grants. It resolves its root's path every 10 s, and
stops using them once that is stale. The servers free nothing for 1.75 grace periods, 525 s by default.
An object of another sealed tree that was opened there by its handle kept its grant, so it opened even after it was freed. Such grants are now requested only by lookups and listings, and the kernel
gets `ESTALE` before it searches a directory outside the mount. A file that is reached only by its handle is cached under an ordinary lease, and so needs a leader.

**Still open.** With `O_PATH`, `open_by_handle_at` sends no upcall if the kernel has the inode, and a mount is not told of a remote deletion. The descriptor is of the right object, shows 0 links or `ESTALE`, and cannot be reopened.
No cost buys a full fix. The call succeeds exactly while the kernel has the inode, and a daemon that is stopped after a lookup cannot evict it. So the remote `unlink` would have to wait for that daemon without a bound.
A callback before each `unlink` would cover a healthy daemon. It was not built.

**Tests.** `HandleOfARemovedFileIsStaleAfterAWriteBack`, `HandleOfAFreedFileBecomesStaleOnItsOwnMount`, `HandleOfAFreedFileIsStaleOnTheMountOfAnotherTree`, and the expected failure `HandleOfARemovedFileOpensWithPathFlag`.
