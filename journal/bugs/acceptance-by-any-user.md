# Any user accepted an incomplete file

**Found by** an independent tester (a model).

**Symptom.** Outside the daemon's PID namespace, a user without any permission set `system.tetherfs.accept` on a file of mode 660.

**Cause.** The daemon assumed that the kernel checks write permission before each `SETXATTR`, and so added the file's group. The kernel checks nothing for names in `system.`.

**Fix.** `confirm_unchecked_access` admits a caller whose groups or capabilities the daemon cannot read only if no value of them would deny the access.
Such a caller must now be the owner, or have the permission by its primary group, by a named entry or as everybody.

**Test.** `AcceptanceImpliesNoGroup`.
