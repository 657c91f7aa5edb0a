# An outage lost a write that had overlapped an unlock

Found by the simulator, once its mount checker required a cause for each error (`mounts`, one seed in 2,400).

**Symptom.** One thread wrote to a file while another unlocked it. Both calls succeeded, and the mount was then cut off for longer than the lock lease. Its `close` gave `EIO`, "file lock expired",
and the write was lost, although the mount had no lock. No other client has to touch the file.

**Cause.** A change of a locked file names the client's lock lease, and the servers refuse it once that lease has ended. A write that still waits for its registration is not in the buffer
that the unlock stores, so it kept that condition. A lapsed lease that has no lock ends at once.

**Fix.** After such a refusal, the client sends the change again without the lease, if every lock on which it depends was released before its expiry. That covers appends, truncations and `fallocate` too.
Keeping lapsed leases without locks was rejected: those of idle clients would displace the 4,096 that have locks.

**Cost.** A change of a locked file is copied once before it is sent.

**Test.** `OutageLosesNoBufferedWriteThatOverlappedAnUnlock`.
