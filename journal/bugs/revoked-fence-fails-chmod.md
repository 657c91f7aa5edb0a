# A revoked fence failed another process's chmod

**Found by** an independent tester (a model). It was a regression of 773e1f9d, which keeps a blocked change of attributes away from a rerun's output.

**Symptom.** A mount with an idle writable descriptor was cut off while a rerun truncated the file. 25 s after it had returned, another process's first `chmod`, `chown` or `utimensat` of the file gave `EIO`, in 6 of 6 runs.
After that error, `fchmod` of the revoked descriptor succeeded. `truncate` by name gave the same false error.

**Cause.** `FileTable` names the fence in each change of attributes while the mount believes that it holds it. An idle mount did not learn of the revocation. The upcall names no descriptor.

**Fix.** Such a change first confirms a fence that may have been revoked. If that takes 2 s, the call has begun in an outage, and names the fence as before.
While the file has a revoked descriptor, the daemon reads the caller's system call, and refuses one through a writable descriptor unless the mount also has a valid one.
Beside a valid one, it still refuses the change if the caller's process has opened a revoked descriptor and no valid one. Changes of extended attributes follow the same rule.

Confirming every fence when the polls resume was not built. After an outage of the servers, it would log an entry for each writable descriptor of each mount.

**Cost.** One log entry for the first such change of each file after an outage of 9 s.

**What remains.** The system call of an unidentified caller is unknown, so its changes by name fail too until the revoked descriptor is closed (`KnownIssueRevokedDescriptorTest`).
Neither the upcall nor `/proc` says which open file a descriptor is, so the revoked one passes beside a valid one if its process has opened both (`KnownIssueReopenedFileTest`), has inherited it, or is unidentified,
or if the thread that opened it has exited or a takeover has followed. A process with a revoked descriptor of its own is also refused a valid one that it has inherited, or whose opening thread has exited.

**Tests.** `RevokedDescriptorTest`, `IdentifiedRevokedDescriptorTest`, `ExtendedAttributeChangeAfterAnUnseenRevocationDoesNotReachTheRerun`.
