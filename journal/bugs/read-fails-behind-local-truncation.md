# A cached read gave `EIO` during a truncation on its own mount

**Found by** the simulator (`mounts` 65001416, at 1c7cf186 with the fix of [the committed buffer](committed-buffer-hides-truncation.md)). Its checker had accepted `EIO` after any truncation, and now requires one by another host.

**Symptom.** Before Linux 6.6, with callers in another PID namespace, a `read` and a local `O_TRUNC` both waited 1.2 s, and the `read` then failed. Other hosts were appending.

**Cause.** The mount had earlier taken a lock, on another file. The first `READ` of each file after a lock refreshes its size, in case an outage kept the lock from doing so.
This one found a remote append, and waited 500 ms for the truncation's caller to return, so that it could raise `i_size`. That caller was waiting for the page that the `READ` had locked.
Meanwhile a `GETATTR` timed out and raised the size. The daemon cannot see whether an unidentified caller has set `i_size`, so it could then answer the `READ` for neither size.

**Fix.** A truncation that begins after a lock counts as that refresh, since its size is newer than the lock. The `READ` is then answered at once, as on a mount that has never taken a lock.

**Cost.** None. It saves a query.

**Test.** `ReadBehindTruncationTest`, on the kernel model: 12 of 300 reads failed without the fix. Earlier attempts had failed to reproduce it because they took no lock.
With the fix applied to that one file, the seed's trace is the same up to that `READ`, and the seed passes.

## With identified callers

**Found by** the simulator (`mounts` 68000503, at cf21b6ba). The symptom is the same, without a lock and on any kernel.

**Cause.** When the truncation's caller waited for the page of the `READ`, the daemon released its size lease, but kept the old size as the upper bound of `i_size`.
The `READ` needs equal bounds. A remote append then prevented the lowering that would have made them equal, and the waiting caller prevented a growth.

**Fix.** That page wait proves that the caller has set `i_size`, so it lowers the bound, as the caller's return does. It costs nothing.

**Test.** `ReadSucceedsAfterThePageWaitHasEndedTheSizeLease`, on the kernel model: 14 of 300 reads failed without the fix.

## What may remain

The wait of the first case also follows if a lock is granted during the truncation, or if the reader gets no processor between locking its page and sending the `READ` until the daemon raises the size.
The kernel retries a failed read-ahead, so `EIO` needs two such `READ`s in a row. With the fix, 300 rounds of each case, with preemptions of up to 4 s, gave no error.
