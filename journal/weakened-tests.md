# Tests that had been moved off faults

This page lists the tests and checkers that have become weaker, and why. Only models have reviewed them.

## Release 0.4.0, from c1bfb6bc to d5ec46c6

A model that wrote none of the changes read the diff of `tests/`, `src/verify/`, `specs/` and `scripts/check_planted_bugs.sh` up to d5ec46c6. It built and ran nothing.
It compared each change with the designs and with [the list of the guard's author](lapse-guard-tests.md). No seed was changed, and no planted bug or model was removed.

### Weaker than the design permits

The worst is first. None is known to hide a bug. The first three can hide only a false `EIO`, not wrong data.

| Test or checker | What is weaker | To restore it |
| --- | --- | --- |
| The simulator's mounts, `Scenario::is_permitted` (4c32269d) | After a seed had failed on [a defect of the checker](bugs/checker-expects-a-superseded-loss.md), it excuses `kWriteLost` from each `link` and `rename` once a host was silent for a session timeout and has truncated any file of the scenario. No write need be lost, and the call may begin after the truncation, which must permit it | Require the same file, and a call that begins before that truncation returns |
| The history checker, `list_truncated_files` | A refused `rename` or `link` is excused by another client's `File` change even if that fence was released. A change before the lapse counts too, if that client later renames or links any file. The author's list omits the latter | Require that this publication covers the file |
| The checker of real clusters, `infer_lapse_start` | Any 2.8 s without a change by a client counts as a lapse, and such periods chain. A client that rarely changes anything is thus always under a guard. `FailedChangesTest` replaces this inference with a stub | Take the lapses from the injected faults |
| `RandomFaultTest`, with lost disks (c1ff56a8) | After [one run had failed](flaky-tests.md), it omits 21 of 945 disk faults, which the product's `is_rolled_back` selects. The cause was the fixture's constant clock. The omitted faults also lose their checks of safety | Give `mark_disk_old` the simulated time, and inject every fault |
| `BlockedNameCallTest.SucceedsBesideAnAppendOfAnEarlierWriter` | The appender opens its file before the outage, for all eight calls. Only `rename` and `link` may fail for a later open. The author's list gives the rule for truncations as the reason | Keep the later open for the other six |

### Tightened after the review

All 13 simulation tests pass with these checkers. No planted bug shows that the new conditions detect a false `EIO`.

| Checker | Now | Still excused |
| --- | --- | --- |
| `ApplicationWorkload::check_status` | The guard excuses only a change of a published file that was truncated to zero, and nothing in the phase without faults | That truncation may be the client's own, or precede the lapse |
| `LapseLog` | A reported lapse of under 2.8 s permits no error | The client itself measures that duration |
| `may_meet_rerun` | A refused `link` needs a truncation, or another host's writable open since the last contact | That file may have been closed again. An open whose daemon was killed counts for the rest of the scenario |

### Weaker, and permitted

| Test | Change | Permitted by |
| --- | --- | --- |
| `BlockedCallTest.NextPollDoesNotContinueTheWaitOfAFailedOne`, `OpenRetryTest` | Deleted. `OpenRetriesTest` checks only the table of retries, without a client | For 10 s after a lapse, a healthy call can fail |
| `ResumedNameCallTest`, `UnidentifiedNameCallTest`, `RevokedDescriptorTest`, one test each of `MountPausedDaemonTest` and `MountKilledCallerTest`, three of `UnstoredWritesTest` | The next call need succeed only after the guard. The cluster tests wait up to 90 s, and `LapseGuardTest` bounds it to 9 to 11 s | The same |
| `BlockedNameCallTest`, `BlockedCommandTest` | Split, so no success follows a refusal on one mount | The same |
| The simulator's mounts | The phase without faults begins 15 s later | The same |
| The proxies of `unseen_truncation_test.cpp` and `killed_caller_test.cpp` | They pass the heartbeats of mounts without writers | The same |
| `SlowBarrierTest`, `OpenWhoseLookupHasPrecededALapseIsStale`, `TruncationByNameAfterALapseIsStaleBesideAHeldFence`, the fixtures of `blocked_call_test.cpp` | They add a lapse, or discard all queries to cause one. A wait alone no longer protects a rerun | The promise holds only within the guard, or after an eviction |
| `KnownIssueOwnTruncationTest` | Its replacement expects success, so a rerun on the same mount is not protected | A listed loss of the guard |
| `BlockLevelRollbackTest.ServerThatNoRunningPeerHasSeenLosesNothing` | It sets `version_sync_milliseconds = 0`. Two new tests cover the default, one of which waits up to 25 s for a sync that is due in 100 ms | A rollback with a power loss in those 100 ms may go unnoticed |
| The new black-box scenario `overwrite` | After any fault, it accepts old bytes for 450 ms from the reader's next call | An open descriptor can read earlier bytes for one more lease |

### As strict

| Test | Change |
| --- | --- |
| `WriterFenceTest` | It waits 13 s instead of 10 s, so the guard cannot stand in for a fence |
| Five known issues of blocked calls, and `KnownIssueStandingClockTest` | They now expect the right result. `FirstWriteThatFollowsAnUnseenTruncationSurvivesAnOutage` also gains a delay of 10 ms before its write, which the author's list omits |
| `FewInodesTest.WritesFailAndTheInodesReturnAfterDeletion` | After a failure, it keeps writing until `status` reports the full disk, because a compaction frees inodes |
| `ReadersOfAGrowingFileGetNoPadding` | After a failure, the writer also reads after each append. The limit is unchanged, but two appends no longer share an update |
| `WalkThroughThreePartitionsWaitsForOneRoundTrip` | It expects one request instead of two if the relay leads the third partition |
| Five tests or fixtures with the failpoint `no-timed-seal` | It keeps a write buffered, which they had assumed |
| `CommitPolicyTest`, `ImportTest`, `AuthorizationTest` | They follow a new policy, the import of `trusted.` attributes and two new requests |
| Two of `DeferredLookupTest` | They first create another file on the same mount |
| `SyncNotifierTest` | Deleted with the reverted code that it tested |
| The tests of `--page-cache` | They skip before Linux 6.12 instead of 6.9, as the option now requires |
| `BlockedCallTest`, `BufferedInputIsNewerThanAnOutputOfItsOldContent` | The first also takes a ping as the sign of a blocked call, and still requires its wait of 4 s. The second opens its reader before the write, because an `open` now waits for that write |

`LivenessTest.IdleShardsShareOneBeaconPerPairOfServers` and the limits of `LeaseResumptionTest` are stricter.

### New tests with a weak assertion or a small margin

| Test | Weakness |
| --- | --- |
| `DirectoriesThatMoveIntoEachOtherAreNeverReportedAsNotEmpty` | It passes if every racing rename fails with another error. Two renames before the race must now succeed |
| `ReaderSeesTheWritesThatFollowedTheLastClose` | It could take a lapsed lease for the `RELEASE`. It now also waits for a `RELEASE` upcall |
| The tests of `blocked_call_test.cpp` that expect `EIO` | They wait 4 s for a lapse of 3 s, from which a pause of the leader is now subtracted |
| `EvictedCallTest`, in another PID namespace | Each change must reach the daemon within 2 s of its lookup |

## Release 0.4.0, up to c1bfb6bc

A model that wrote none of the changes compared the tests of 7d169ffa with those of c1bfb6bc, by reading. It judged these weaker.

| Test | Change |
| --- | --- |
| `rolling_upgrade.py` | No pair of distinct old mounts crosses the upgrade. It is stricter elsewhere |
| `LockManagerTest.WriteBackThatIsRefusedAfterTheExpiryBlocksPublication` | The mock server now supplies the refusal |
| Three tests of size watches | They send an upcall between appends, or check fewer, because an idle watch may now lag |
| The planted bugs `page-lease-outlasts-grant`, and `page-update-keeps-old-pages` in the black-box test | Removed, because their checkers missed them. The black-box scenario `overwrite` now has a test for each |
| Four planted bugs of the relays | The simulator missed them. Unit tests detect them |
| `evictions_detect_*` | Require 1 violation in 800 seeds |

## Earlier releases

Two reviewers (models) listed commits that had weakened a test. Each was tried again at its original strictness.

| Change | Result | Now |
| --- | --- | --- |
| 00c69ea9 accepted `EIO` from cached reads and `EFAULT` from page faults at any rate | The product still fails: 2 to 6 of 10,000 to 21,000 reads, and a page fault every 7 to 34 s, on a loaded machine | A listed [limit](limit-read-error.md) with a deterministic test. The first test permits one failure in 20 reads. `MountConcurrentResizeTest` has no bound |
| 10b0359d raised an upload's timeout from 120 to 150 s | It passes with 120 s | Restored |
| 7f149849 and c48f69fe let a revoked mapper's lost store block its rerun | That store may follow the truncation, and [nothing can order it](loss-after-truncation.md) | The refusal is a known issue, and the tests expect exactly it. `LaterOpenOnARevokedMountGetsAUsableDescriptor` requires the publication again |
| 94041b8e ran a test of the old size only for identified callers | Not rerun | `MountUnnamedCallerSizeTest` and `KnownIssueOldSizeTest` cover the others |
| 7c7359b5 and 52e25b30 avoid an abandoned file and a server with only full disks | Both errors are promised | Unchanged |
| b36b0370 and 29972f7e added `O_DSYNC` and retries to the black-box test | The product was fixed | Removed |
| The test of released fragments raised the timeout of a dead server | No fragment is deleted with the default either | A second test has the default |
| `IdleClientRestoresFromNewPartitions` restored `/` | It passes with `/lab` | Restored |
| A blocked `close` followed a truncation that the mount had seen | A truncation to zero now waits for the mount's poll | The poll is delayed for 4 s, and two further truncations are unseen |
| No test covered the grants, bytes and attribute changes of an exclusive registration, or counted a rename's queries | No fault | `ExclusiveWriterTest`, `RenameOfCleanFilesSendsOneConditionalMutation` |
| No test inherited a mount with ACLs off, or an overlay | No fault | `tests/upgrade/inherited_permissions.py` |
| The planted searches of `resizes` try 4,000 seeds instead of 400 | Not rerun | Unchanged. The rarest bug needs about 750 |
| `HotDirectoryDetectsAnInvisibleRename` required an absent new name among the first ten violations | On a loaded machine all ten were the planted bug's other symptom, an old name that remains | It accepts either |

### An eviction that no longer happened

`DaemonThatIsKilledDuringAnEvictionExitsAndReleasesItsCallers` failed in 2 of 6 runs on Linux 6.1. Its `SEEK_DATA` had stopped evicting pages, so it passed only if it saw any thread of the daemon in a brief uninterruptible sleep.
It now withholds a `READ` from the daemon, opens the file after a remote write, and requires a thread that waits for a page. An independent tester (a model) judged that stricter.

### Rules for calls that have waited

Independent testers (models) judged these weaker than before. The simulator's mount checker excuses `kWriterRevoked` from a slow call beside any truncation in its scenario, even of another file or to a nonzero size.
`MountRevokedKeyWriteTest` no longer runs in another PID namespace, where its `write` cannot be killed. `RestartedReplicaKeepsTheFilesThatItsStateDoesNotListYet` reads with a server's key, because a client's is now refused there.
