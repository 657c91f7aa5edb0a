# A cached read gave `EIO` during a truncation on its own mount

**Found by** the simulator (`mounts` 65001416, at 1c7cf186 with the fix of [the committed buffer](committed-buffer-hides-truncation.md)). Its checker had accepted `EIO` after any truncation, and now requires one by another host.

**Symptom.** Before Linux 6.6, with callers in another PID namespace, a `read` and a local `O_TRUNC` both waited 1.2 s, and the `read` then failed. Other hosts were appending.

**Cause.** From the trace, and not confirmed by a change. The truncating thread had set `i_size` to 0, and waited for a page that a `READ` had locked. The file had meanwhile grown to 81 bytes.
The daemon cannot see that an unidentified caller has set the size, so it did not trust its own raise of `i_size`, and repeated it until the `READ` ran out of attempts.

**Open.** No fix was tried, and there is no test. On the kernel model, up to 2,000 rounds of a preempted read, a local truncation and a remote append gave no error,
also with a concurrent `open` and second read, so that cause is incomplete. The checker is not relaxed, so a seed can fail in this way. One of about 1,300 did.
