# `fstat` of an unmoved directory gave `ESTALE`

**Found by** an independent tester's model checker (a model).

**Symptom.** On a `--subdir` mount, a loop called `fstat` on a directory that had left the mounted one, and then on its old parent. The second call failed each time.

**Cause.** The daemon tells a `stat` from a path walk by the frame `fuse_getattr` in the caller's kernel stack. This kernel's compiler had made that a tail call, so the daemon assumed that the first call might
follow an outdated `..`. The second had the same registers, and so looked like that step.

**Fix.** The frame of its caller, `vfs_getattr_nosec`, counts too.

**Test.** `FstatSucceedsAfterThatOfAChildThatLeftTheMountedDirectory`.
