# Suspected faults and what became of them

Each was seen once or only read. Those that became fixes have a file of their own.

| Lead | Result |
| --- | --- |
| Frequent leader changes stop the collection of orphans and unreferenced chunks | True for orphans on real servers (`KnownIssueServerTest.FrequentLeaderChangesPostponeOrphanCollection`), and for chunks by reading. Collection resumes once a term lasts 1.75 grace periods. Reports of open files are not logged, so adding up the time of several terms could free a file that another leader was told is open. Logging them would cost an entry per client, partition and period. Not built: late space is preferable to lost data |
| `create_link` checks no permission on the file | As on Linux with `fs.protected_hardlinks` off. That setting belongs to a host, and the mount applies it |
| `open_existing` skips `fs.protected_regular` | No: `do_open` in `fs/namei.c` calls `may_create_in_sticky` also for a file that is reported as created. By reading, `O_TRUNC` has then already truncated a writable file that another mount created after the lookup. Not run, because the setting was off |
| A paused leader stalls changes for 800 ms | Reproduced in 8 of 22 pauses 4 s apart; the others took 428 to 460 ms. With a new client for each pause, all 22 took 437 to 458 ms. A client that has found a server silent waits 800 ms for it during the next 10 s or so, to avoid retry storms under overload. Leases are not the cause |
| Calls pinned to one server time out without a fault | Not reproduced: `bench identity-reuse` had no timeout in 269,027 pinned calls, in 60 s at a load average of about 90. The cause of the [earlier timeouts](bugs/summary-scale.md) is unknown |
| A pause that is hidden from both clocks gives a stale read | Reproduced in virtual time (`KnownIssueLeaseTest.PauseThatIsHiddenFromBothClocksGivesAStaleRead`). No fix keeps leases: a host without messages and with stopped clocks is in the same state as one for which no time has passed. So either each read asks a server, as with `--leases off`, or a change waits for ever for a silent client |
| A cut-off server accepts a revoked key | Reproduced, and [fixed for client keys](bugs/cut-off-server-accepts-revoked-key.md) |
| A server's request to abort an attempt that its home partition has committed stops that partition's replicas | No longer, by reading: e35b3c22 removed the assertion. No release sends such a request |
| A mutation that returned `kOutcomeUnknown` applies after a later read | True: a leader answers reads under its lease while an entry awaits its followers. That is linearizable, but the manual advised reading before calling again. It now advises calls without a timeout |
| A process that is blocked in its exit loses its buffers when another process's lock expires | No. The entry predates [write origins](bugs/fence-decided-at-commit.md), which identify a writer when its write is accepted (`ExpiryKeepsTheWritesOfAnotherProcessThatIsBlockedInItsExit`) |
| An earlier release publishes a file with unstored writes | Reproduced with a mount of 41a3df7, as the writer and as the publisher. The suite runs no earlier release, so `KnownIssuePublicationTest` sends only its form of the rename |
| An earlier release's root-squashed mount gets `EIO` during a `chmod` | Not reproduced in 3,016 reads on a mount of 41a3df7. It stays a known issue, because [the first case](bugs/chmod-fails-squashed-read.md) failed only about one read in a thousand |
| A paused opener of LMDB loses a commit if `lock.mdb` was empty | With LMDB's system calls, it maps old pages of the data file under its exclusive lock (`KnownIssueLmdbTest`). LMDB itself was not run |
| A starved caller in another PID namespace restores an old size | Reproduced on a covered mount (`KnownIssueOldSizeTest`). The case after 2 s was not run: it needs a runnable thread that gets no processor for that long, which would starve other tests too |
| A removal fails with an unknown outcome without a fault (`projects` 187040051 at 34beb6b2) | The call took 2 ms, and the idle client's estimate of server time was 4.2 s before the partition's horizon. That seed's session timeout is 2 s, and the simulator's clocks may drift by 5%, which probably explains it. With the real timeout the clocks would have to differ by an hour. The check is unchanged, so another seed can fail in this way |
| pandas' partitioned `to_parquet` aborts its process after a quota error | Reproduced in 1 of 12 runs, after the exception's traceback. It is not specific to TetherFS: with pyarrow 25 and an fsspec file system in memory whose `close` raises after a delay, 20 of 20 runs aborted. pyarrow's threads probably still call Python while the interpreter exits |
| `prepare_truncation` skips its check of the wait beside a held fence | True, and fixed (`TruncationByNameThatHasWaitedIsStaleBesideAHeldFence`) |
| A fenced `chmod` resets `unbuffered_truncation_time_` | True by reading, and fixed (`WriteThatAnExpiredLockRefusesAfterAChangeOfTheModeBlocksPublication`) |
| `fs put` and `fs import` have no fence from their creation to their first write | True for `fs put` by reading, whose creation now carries one. No test blocks it there. An import uses `Client::write`, which has a [condition](bugs/unfenced-call-reaches-rerun.md), and its repetition truncates nothing to zero |

## Not tried after the fixes of release 0.3.0

Independent testers (models) named these, and had no time for them. The fixes that answered their first finds have had little independent testing.

- `sweep_chunks` deletes confirmed chunks. Try it with trashed and open, unlinked files, and during a second recovery.
- Two truncations to zero that compete while their mounts reconnect unevenly. A fence's release on a full disk, and fences across a forced recovery.
- A cut-off replica answers for sealed names without a leader. Try that with a revocation, a removal and a forced recovery.
- The repeat of a killed import once gave "name exists".
- Random partial recoveries left a `link_mismatch` and an `unsealed_entry`.
- A killed restore's late requests may change its rerun's tree. One unreadable file ends a whole restore.
- A cut of 11 minutes may leave a running mount of 42d504e read-only.
- A truncation does not drop the daemon's copies of a database's index pages.
- `/var/tmp` on a device-mapper or NBD disk that the mount backs is not recognized.
- No mount fix ran with a daemon that is not root, and the autofs map ran with no automounter.
- `remove-server` may not wait for fragments that are retained after a forced recovery, or flagged as corrupt. The files of groups that a restore drops may never be freed.
- In an outage, fsspec's `FSMap.clear` returned normally, `del` gave `KeyError`, and simplecache's `exists` gave `False`. `atexit.register(stack.close)` published after an uncaught exception.
- `with fs.transaction` inside `start_transaction()` committed the outer one early. Appending with zip compression corrupted the archive. Each was seen once, without a script.
- Without direct mappings, reads tore during truncations, and repeated faults gave stalls of 20 to 28 s.
- One rename gave a false `EIO`, with a takeover and wrong clocks. A repeated restore after a killed one briefly showed extra hard links.
- A takeover may revive a call's wait that ended up to 8 s earlier. `rebalance_chunks` makes one pass, and does not repeat a move that has failed.
