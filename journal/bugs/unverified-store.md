# The scrub missed damage to the store's files

**Found by** an independent tester (a model).

**Symptom.** One bit of the manifest or of a table was flipped on each server in turn. Every scrub succeeded, and at the next restart all stores
were discarded.

**Cause.** The digest reads through RocksDB's caches, and nothing read the manifest or a table's metadata again.

**Fix.** A scrub opens the store a second time, read-only, and verifies each table after dropping its cached pages. Damage restarts the server, which
recovers from its peers. A second tester showed that the page cache still hid damage to the manifest, and that a truncated one passed.
Its pages are now dropped too, and its size is compared with the written size.

**Test.** `StoreScrubTest`.

**Cost.** Not measured: the store is read as often as [the log](unverified-log.md), on one thread without a rate limit.

**Damage on a majority.** An immediate restart made the scrub cause an outage. A server now restarts only in its own 3 s slot of the wall time,
and only if each of its groups has an in-sync majority without it (`LogScrubTest.ServersWithDamagedManifestsRebuildSequentially`). Until then it
reports no digest. A read that hits the damage, also that of a digest, still restarts it at once, and clocks that differ by seconds can overlap the slots.

**The command hid the damage.** A third tester saw `scrub` exit 0 after all three stores were rebuilt: a rebuilt replica replays the scrub entry,
and the command accepted that result. A server now reports pending damage in its status, which makes the cluster `degraded`. The restart can follow
the detection between two polls, so the command also lists each server whose start id has changed. It waits for neither kind
(`LogScrubTest.ScrubAndStatusReportPendingStoreDamage`).

**The only replica.** A fourth tester saw the scrub discard a store with `--replicas 1`: the rule asked for all other replicas, of which there
were none. Such a server now keeps serving, and `remove-server` copies its replicas (`SingleReplicaScrubTest`).
