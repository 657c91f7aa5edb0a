# The preload library's requests passed a read-only mount

Listed in the manual as a limit, and called a bug by a reviewer (a model).

**Symptom.** With `--allow-preload`, an `ioctl` renamed and unlinked through a read-only bind mount. Through the library itself, a uid 0 without capabilities removed another user's file from a sticky directory.

**Cause.** The kernel checks nothing for an `ioctl`, and its upcall does not name the mount. The servers take uid 0 for privileged.

**Fix.** The daemon takes the descriptor's number from `/proc/TID/syscall`, opens it with `O_PATH`, and requires that it is the directory of the upcall on a mount that `/proc/TID/mountinfo` shows as writable.
A process that swaps the descriptor meanwhile must own a writable one of that directory, and gains nothing. A uid 0 needs `CAP_DAC_OVERRIDE` and `CAP_FOWNER`. After a refusal the library makes the ordinary call.

**Cost.** One read of the caller's mount table per `ioctl`, not measured. A caller that the daemon may not trace, or whose root directory is inside the mount, always takes the ordinary call.

**What remains.** `/proc` does not show a Landlock rule, and the daemon cannot evaluate those of SELinux or AppArmor.

**Tests.** `IoctlsChangeNothingThroughAReadOnlyMount`, `RootWithoutCapabilitiesRemovesNoForeignFileOfAStickyDirectory`.
