# The tests that the guard changes

The [guard](lapse-guard.md) changes what these tests expect. This list is for a reviewer. The reasons are:

- **A.** For 10 s after a lapse, a call that began after it also fails for a truncation since the last contact.
- **B.** A wait without a lapse no longer counts.
- **C.** A known issue is fixed, so its test now expects the right result.
- **D.** The test used an interface of the timers.

## Cluster tests

| Test | Change | Reason |
| --- | --- | --- |
| `BlockedNameCallTest.FailsOnlyIfARerunHasBegun` | Split into `FailsIfARerunHasBegun` and `SucceedsBesideAnAppendOfAnEarlierWriter`. The appender now opens the file before the outage | A |
| `BlockedCommandTest.FailsOnlyIfARerunHasBegun` | Split into `FailsIfARerunHasBegun` and `SucceedsWithoutARerun` | A |
| `ResumedNameCallTest`, `UnidentifiedNameCallTest` | The repeated call succeeds once the guard has ended, not at once | A |
| `BlockedCallTest.NextPollDoesNotContinueTheWaitOfAFailedOne` | Deleted: that poll now gives `EIO` | A |
| `KnownIssueBlockedCallTest.WaitOfAnUnidentifiedStatFailsTheNextChange` | Renamed to `LapseFailsTheNextChangeOfARewrittenFile` | A |
| `RmRemovesTheRerun`, `MvWithATargetDirectoryPublishesTheRerun`, `RenameThatWaitsForTheLockOfItsDirectoryPublishesTheRerun`, `SuccessorForgetsTheFirstAttemptOfAnOpen` | Renamed. Each expects `EIO` and an untouched rerun | C |
| The fixtures of `blocked_call_test.cpp` | Once the call is blocked, the proxy also discards its mount's other queries, whose answers would be a contact | B |
| The proxies of `unseen_truncation_test.cpp` and `killed_caller_test.cpp` | They discard only the heartbeats of writers. Idle mounts now send heartbeats too, and the other mount would lapse | A |
| `RevokedDescriptorTest` and its subclasses, `MountPausedDaemonTest.RevokedDescriptorFailsButBlocksNeitherANewOneNorTheRerun`, `MountKilledCallerTest.BufferedWritesDoNotOverwriteTheRerun` | They wait for the end of the guard. No assertion changes | A |

## Unit tests

| Test | Change | Reason |
| --- | --- | --- |
| The fixture `WriterFenceTest` | It runs 13 s after a reconnection instead of 10 s, so only a fence can refuse. It models the kernel's retry | A, D |
| `OpenWhoseLookupHasPrecededALongWaitIsStale`, `TruncationByNameThatHasWaitedIsStaleBesideAHeldFence` | Renamed. The wait is now a lapse | B |
| `SlowBarrierTest`, `KnownIssueSlowBarrierTest` | The job lapses before its rename. No assertion changes | B |
| `UnstoredWritesTest.FailedJobCannotPublishADirectoryWithTheOutputOfItsRerun`, `FailedJobIsRefusedOnlyAboveTheLinksOfItsFileAndUntilItAcceptsIt`, `LossDoesNotMakeUnrelatedRenamesDependOnItsFile` | They wait for the end of the guard. No assertion changes | A |
| `KnownIssueUnstoredWritesTest.FirstWriteThatFollowsAnUnseenTruncationFailsInAnOutage` | Renamed. The write succeeds | C |
| `OpenRetryTest`, `KnownIssueOpenRetryTest` | Replaced by `OpenRetriesTest`. Under the guard, every open of the truncated file fails | A, C, D |
| `OwnTruncationUnlinkTest`, `KnownIssueOwnTruncationTest`, `KnownIssueStandingClockTest` | Replaced by tests of `LapseGuardTest` for seven calls, in which neither fails a call | C, D |
| `FailedChangesTest` | Tells the checker that a guard covers only the changes through a `File` | D |

## Checkers

| Checker | It permitted `kWriterRevoked` | It now permits it |
| --- | --- | --- |
| Histories of the simulator | After any wait of 2.8 s beside any truncation of the file | Under the guard of a lapse that the client has reported, for another client's truncation since the last contact. For a `rename` or `link`, also for another client's change through a `File` |
| Histories of real clusters | The same | The same, with each slow call and each 2.8 s without a change by that client as a possible lapse |
| The simulator's applications | After 6 s without contact | Also under the guard of a reported lapse |
| The simulator's mounts | After any wait of 3 s beside a truncation | Under a reported lapse, beside a truncation. For the `link` of a file that all hosts keep opening, always under a reported lapse. The phase without faults begins 15 s later |

Those trust the client's reports. The workload `lapses` does not: it knows which faults it has injected.
