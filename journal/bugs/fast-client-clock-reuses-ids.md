# A client's fast clock made a restore reuse ids

**Found by** an independent tester (a model).

**Symptom.** After a backup, a client whose clock was 71 minutes ahead created one file. After the restore, the handle of a discarded
file opened a new one.

**Cause.** A partition's serials follow the fastest clock that it sees, up to a year ahead. The recovery assumed that no history
advances faster than the right clock.

**Fix.** The offset of 8.7 years covers the first recovery. For later ones, each server records in `server.backup` how far its serials
lead its clock or its partitions' last recovery term, whichever is lower. The epoch of the partitions adds the highest lead to the new term.
Terms and map versions do not include it.

The first attempt measured the lead over the clock alone. Another tester set the servers' clocks ahead, which left no lead to record,
and corrected them before the restore. The current Raft term follows those clocks too; the recovery term does not.
Recording only the highest serial would miss the serials
that were issued while the survivor was stopped.

A year for each recovery was rejected: it exhausts the serials, and after a restore of every `server.backup` any two recoveries within
a year would repeat ids. Ignoring the clocks of clients would repeat ids after a rollback of the servers' clocks.

**What remains.**

- The lead is unknown if every `server.backup` of the partition's servers is restored or lost (`KnownIssueFastClientRestoreTest`).
- It is also unknown if every survivor was stopped or cut off while the clock was ahead (`KnownIssueLaggingSurvivorTest`). Their state is
  the same as without the fast clock, so only the rejected year for each recovery would cover it. A skip that waited for every replica
  would not happen while a server is down, and a rollback would then repeat ids.
- `force-recovery` of an earlier release computes its own epoch. The same tester restored a backup, went back to that release and
  restored it again, and reached a discarded id after 35 minutes. With the offset that distance is 8.7 years, as measured with the
  tester's script. If the backup itself follows a recovery by this release, it has the offset too, and the distance can be short
  (`KnownIssueIdentifierSkipTest`). No change to this release alters what the earlier command computes, so the changelog says to keep this release's command.

**Tests.** `FastClientRestoreTest`, `RestoreContinuesAboveTheSerialsOfACorrectedServerClock`.

**Cost.** After a forced recovery, each shard writes `server.backup` about every 9 minutes while its serials skip; not measured. A
recovery gives every recovered partition the highest lead.

**Regression.** See [recovery-epoch-decreases.md](recovery-epoch-decreases.md).
