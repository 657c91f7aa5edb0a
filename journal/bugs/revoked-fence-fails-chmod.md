# A revoked fence fails another process's chmod

**Found by** an independent tester (a model). **Open**, and a regression of 773e1f9d, which keeps a blocked change of attributes away from a rerun's output.

**Symptom.** A mount with an idle writable descriptor is cut off while a rerun truncates the file. 25 s after it has returned, another process's first `chmod`, `chown` or `utimensat` of the file gives `EIO`, in 6 of 6 runs.
After that error, `fchmod` of the revoked descriptor succeeds.

**Cause.** `FileTable` names the fence in each change of attributes while the mount believes that it holds it. An idle mount does not learn of the revocation.

**To try.** Confirm each fence in the background when the polls resume, and refuse the changes of a revoked descriptor.
