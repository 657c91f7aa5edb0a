# Flaky tests

Each row is a test that failed, or could fail, without a change of the code. None was fixed with a retry, a skip or a looser assertion.

| Test | Cause | Fix |
| --- | --- | --- |
| `BlockLevelRollbackTest.ServerThatNoRunningPeerHasSeenLosesNothing` | It required a promise that the [periodic sync](bugs/commit-waits-for-system-disk.md) of `server.version` had ended, and passed only if that sync preceded its power loss | It runs with `version_sync_milliseconds = 0`, which keeps the promise. Two new tests cover the default |
| `FewInodesTest.WritesFailAndTheInodesReturnAfterDeletion`, in 3 of 139 runs | The stores compact once the disk is full, so the free inodes vary by up to 13 within 2 s. A second `status` could rightly say `healthy` | It keeps writing until one `status` names the inodes, and checks the state of that report |
| `FsyncReportsALostWrite`, `ReadAheadThatFillsTheKernelsQueueDoesNotDeadlock`, `IncompleteFilesTest` | The daemon stores a buffered write after 1 s, so they had to stop it within that time. The first failed 2 of 2 runs with 2.5 s inserted | The failpoint `no-timed-seal`. With it, the same delay does no harm. Two more tests of expired locks use it, because they would otherwise check nothing |
| `ReleasedDataTest`, `ReleasedFeaturesTest` | All 14 waited for one lock, for up to 170 s of their timeout of 300 s | Each has its own network namespace, which is now the lock |
| `HostEvictionTest.HostChangesNothingUntilItIsReadmittedAlsoThroughATakeover`, in 2 of 90 runs | [A bug](bugs/readmit-returns-early.md) of the client | It asks the control group for the map |
| `BackupTest`, on a new machine only | It runs `setfacl`, whose package had been installed by hand | `install_packages.sh` has it |
| `RandomFaultTest.StaysSafeAndRecoversWhileDisksAreLostAndReplicasMove/14`, after an unrelated change of its trace | It allows one old disk. Its clock stands still, so a wiped disk recovered with too low an epoch. The next restored image knew the higher one, and made that disk old again. With two of four voters old, the group rightly waited for a forced recovery | The limit also counts the disks that a peer will report. That omits 21 of 945 disk faults in the 48 runs |
| `MountSharedPagesTest.ReadersOfAGrowingFileGetNoPadding`, once | It counts one update per append, but two appends share one if the lease has lapsed and neither reader has run | The writer also reads after each append |
| `ColdCacheTest`, in every run after a change | A guarded rename or link reads the fences of its file. Nothing preloaded them, so each follower read the store on its event loop | It reads them only if the fence index has the file, and they are then preloaded. Preloading them always evicted other rows, and left 356 to 724 blocking reads |
| `RenameCarriesTheReleaseAfterSlowLookups`, `OpenDuringAQueuedReleaseKeepsItsFence`, `PreemptedReaderGetsNoPaddingAfterARemoteTruncation` and `SameFilesCostOneQueryPerServerAndFileAndOnePerMount`, in every run after ba309ae5 | That commit delays the end of a leader's own sync. All four pass without the delay. Whether they depend on one order of virtual events, or show a fault of the product, is not known | The commit is reverted. Its gain had not been measured |

## Risks that a review has found

None of these tests had failed.

| Test | Risk | Change |
| --- | --- | --- |
| `SuccessorKeepsTheGuardOfAnIdleMount` | Its 5 s began before the daemon had stopped, and it needs 4 s | It waits for the stop, and then for 6 s |
| `EvictedCallTest` | A thread could start its call after the eviction | It waits until each thread waits for an upcall. Each change must still follow a slow upcall within the product's 2 s |
| `PollingOfALockFileCostsNoMutationPerAttempt` | Its count included retransmissions | A proxy counts distinct request ids |
| `PublicationInASharedDirectoryNeedsNoQueryAlsoAfterALapse` | It needs one attempt without a query in 90 s | None. It passed 30 of 30 runs at a load average of about 100 on 32 cores |
| `DirectoriesThatMoveIntoEachOtherAreNeverReportedAsNotEmpty` | It passed if every rename failed | Two renames must succeed before the race. Only 2 of 3,200 racing renames succeeded, so a required success among those would be flaky |
| `ReaderSeesTheWritesThatFollowedTheLastClose` | It could take a lapsed lease for the `RELEASE` | It also waits for the count of `RELEASE` upcalls to rise |

## Requirements of the machine

A data disk keeps 5% of its file system for repairs. The tests that put one in `TMPDIR` fail with `no space left` once less than that is free.

The black-box test needs the processors that CTest reserves. At a load average of 160 on 32 cores, three of its runs had a directory rename or an `open_by_handle_at` that took over 35 s. The servers' timers were then overdue for 40% of the time,
and single requests took 1 to 7 s. Such a call waits in the kernel behind other renames, so starvation would explain it. That is not confirmed.

At load averages of 150 to 250, two unit tests exceeded CTest's 300 s under AddressSanitizer. They run in virtual time, and take 7 and 17 s in a release build. That timeout is now 1,200 s.
