# An `open` that `fs.protected_regular` refused could truncate the file

**Found by** reading the kernel's source, after an independent tester (a model) suspected that a racing `O_CREAT` skips that check.

**Cause.** It is not skipped: `do_open` calls `may_create_in_sticky` for a created file too. But if another client has created the name since the lookup, the daemon applies `O_TRUNC` before its reply, and so before that check.

**Fix.** Before it truncates another user's file, the daemon applies the rule itself. If it cannot read the sysctl, it replies with `ESTALE`, and the kernel repeats the call.

**Test.** `ProtectedFileIsNotTruncated`. It gives the daemon a file in place of the sysctl, which is global, so it does not exercise the kernel's check.
