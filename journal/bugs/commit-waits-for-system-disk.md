# Each commit waited for the disk of the server's config

If `data/` had a disk of its own, each sync of the log was followed by a sync of `server.version`. With 8 ms injected into that sync, publishing 4 KiB took 35.5 ms instead of 1.8.
Test clusters keep both on one file system, and never took that path.

**Fix.** The position is still written before it is acknowledged, so a rollback is noticed however the process has ended. Another thread syncs it every 100 ms. A new boot or epoch is still synced at once.
To go unnoticed, a rollback must now coincide with a power loss, lose only the entries of that interval, and be unknown to every reachable peer.

Writing from that thread too would also survive a system disk that blocks `pwrite`. It was rejected, because a kill and a rollback would then suffice.
