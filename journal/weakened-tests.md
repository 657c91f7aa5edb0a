# Tests that had been moved off faults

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

## An eviction that no longer happened

`DaemonThatIsKilledDuringAnEvictionExitsAndReleasesItsCallers` failed in 2 of 6 runs on Linux 6.1. Its `SEEK_DATA` had stopped evicting pages, so it passed only if it saw any thread of the daemon in a brief uninterruptible sleep.
It now withholds a `READ` from the daemon, opens the file after a remote write, and requires a thread that waits for a page. An independent tester (a model) judged that stricter.

## Rules for calls that have waited

Independent testers (models) judged these weaker than before. The simulator's mount checker excuses `kWriterRevoked` from a slow call beside any truncation in its scenario, even of another file or to a nonzero size.
`MountRevokedKeyWriteTest` no longer runs in another PID namespace, where its `write` cannot be killed. `RestartedReplicaKeepsTheFilesThatItsStateDoesNotListYet` reads with a server's key, because a client's is now refused there.

## Release 0.4.0

A model that wrote none of the changes compared the tests of 7d169ffa with those of c1bfb6bc, by reading. It judged these weaker.

| Test | Change |
| --- | --- |
| `rolling_upgrade.py` | No pair of distinct old mounts crosses the upgrade. It is stricter elsewhere |
| `LockManagerTest.WriteBackThatIsRefusedAfterTheExpiryBlocksPublication` | The mock server now supplies the refusal |
| Three tests of size watches | They send an upcall between appends, or check fewer, because an idle watch may now lag |
| The planted bugs `page-lease-outlasts-grant`, and `page-update-keeps-old-pages` in the black-box test | Removed, because their checkers missed them |
| Four planted bugs of the relays | The simulator missed them. Unit tests detect them |
| `evictions_detect_*` | Require 1 violation in 800 seeds |

Not reviewed: `BufferedInputIsNewerThanAnOutputOfItsOldContent` opens its reader before the write, and `BlockedCallTest` also takes a ping as the sign of a blocked call.
